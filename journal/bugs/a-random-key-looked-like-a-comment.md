# A random key looked like a comment

**Found by** an independent check of the operator's tools, before any release had it.

**How it showed.** A file of 20,000 keys that were made as the manual says was refused. 0e5492c2 takes it.

**The cause.** The new guard against comments refused any word that begins with `//`, as one in 4,096 does in base64.

**The fix.** Padded base64 of 16 bytes or more is no comment. Putting `//` before such a key, or before 16, 24 or 32 bytes in hexadecimal, leaves a length that is no multiple of four, so that is still an error.
Changing the manual to hexadecimal would not have helped the keys that exist.

**The test.** `random_bytes_in_base64_are_no_comment_unless_they_are_commented_out`.

**The cost.** None is known.
