# A joined chain lost its intermediate

**Found by** an independent check of the operator's tools.

**How it showed.** After `cat cert.pem chain.pem`, where the first had no last newline or both had a byte-order mark, a gateway sent only its own certificate. Clients could not verify it, and nothing showed a trouble.

**The cause.** rustls skips a `BEGIN` that is not at the start of a line. etcd's certificates, and a key in the same file as its certificate, were read the same way.

**The fix.** `baton_text::pem` mends those seams, and indented lines, for every file of PEM. Counting the `BEGIN`s would also have rejected a certificate that is commented out.

**The test.** `joined_files_of_pem_keep_every_block_and_a_comment_stays_one`.

**The cost.** None is known.
