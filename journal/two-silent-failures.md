# Two silent failures

**Found by** an independent check.

**How it showed.** `baton status --etcd` passed a fleet that had no gateway. And a gateway never became ready if its `--members` file was completed within one tick of the file's clock.

**Cause.** Each took the absence of a sign for health. `status` looked only at the nodes that were listed. The file was read again only when its inode or time had changed, even after a read had failed.

**Fix.** A list with no gateway is a trouble. The file's text is compared.

**Tests.** `cargo test --test end_to_end with_no_gateway`, and `cargo test -p baton-cluster membership::file`.

**Cost.** The file is read five times a second.
