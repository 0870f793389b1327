# Half a key in a new file, and comments that were keys

**Found by** an independent check of the operator's tools.

**How it showed.** `install -m 600 new keys` ran out of disk. Within 2 s `Bearer sk-` was served, and that line's real key got 401. The lines `bob #revoked` and `// keys` made keys too. And when a file was rejected, the key that it revoked stayed valid while `baton status` passed.

**The cause.** [The first fix](half-a-key.md) demanded a last newline only of a file that had changed in place, and took a new inode as proof of a rename. `install`, `tar` and `git checkout` remove a file and write another. A turned link and SIGHUP were trusted likewise, and prove as little. The secret went through the same code.

**The fix.** One rule replaces the tracking of inodes and links: a running node takes a new line only if it has its end. A follower is now given the text that the node started with, so that its first read is no second start. That matters for a NIC, which may be replaced while the secret's file is cut.
A word that begins like any common comment is an error. Reading it as a comment was the other choice, but a key in base64 may begin with `//`, and would then vanish unsaid.
A rejected file is a `Trouble`, which `/status`, `baton_troubles` and an alert show for as long as it lasts.

**The tests.** `a_file_of_keys_that_is_cut_short_changes_nothing_and_is_a_trouble_until_it_is_mended` fails on 0e5492c2. `half_a_line_is_never_taken_however_its_file_was_put_in_place` cuts at every byte, in five ways, and `a_comment_in_another_style_is_an_error_and_no_key` has sixteen comments.
Three tests asserted that such a line is taken, and went. Three more wrote files with no newline, and now write one.

**The cost.** A file with no last newline is rejected at a reload. About one random key in 4,096, in base64, looks like a comment and must be replaced.

**Still open.** A file that is cut at the end of a line has the same bytes as one whose last tenants were removed on purpose, so no reader can tell. A mark at the end would, but only for those who add it, and demanding one breaks every file that exists.
A start does not demand the newline, since `kubectl --from-literal`, `printf` and Notepad write none, and those fleets would not start after an upgrade. It does refuse a file with none whose size is a multiple of 1 KiB, which is what a full disk or a dead buffered writer leaves.
