# Half a key after a restart

**Found by** a review of [the last fix](half-a-key-in-a-new-file.md).

**How it showed.** A file of keys was cut to `bank sk-`, and the gateway rejected it. Then the gateway died, `baton up` restarted it, and `sk-` was valid.

**The cause.** A start takes a last line with no newline, and a restart looked like a start.

**The fix.** A restart that nobody asked for reads the file again, so the rule for that holds. `baton up` remembers the keys and the secret that it started with, and restarts no node while a file ends in a new line with no newline.

**The test.** `up_restarts_no_gateway_with_a_file_of_keys_that_has_been_cut_short_since`.

**The cost.** A node that dies stays down until that file is mended. The file can still be cut in the milliseconds between that check and the node's own read.

## What no reader can fix

**Any other start.** `printf 'bank sk-' >keys`, and a writer of `bank sk-1f0c` that dies after eight bytes, make the same system calls on the file. They leave the same bytes, size, times and locks. The first must start, as it did in 0e5492c2, so the second does too.

| Option | Why not |
|---|---|
| Demand the newline at a start | Files from `printf`, Notepad and many secret stores have none. Those fleets would not start after an upgrade |
| Leave out the last line | The same fleets would lock their last tenant out |
| Have a running node mark a file that it rejected, in an extended attribute | It rejects every new file with no newline, so editing one and restarting would stop working. Nor does it help a node on a machine where none ran |
| Demand a least length of a key | Half of a long key passes, and short keys that work today would not |

**A file that is cut at the end of a line.** If its writer has died or cannot be seen, it is byte for byte a file whose last tenants were revoked. That must be taken within a second. No false key is valid then.
A mark at the end would tell the two apart, but only in files that have one.

**The fix had a bug of its own**, which another independent check found. `baton up` compared a last line with the file as it was at its start, and nodes compare it with the last whole text. So after a change of the secret that every node had taken, it restarted none. It now follows the file as they do. The end of the same test failed before.
That in turn forgot the first text after a bad edit that nodes had rejected, so undoing the edit left them down. It now knows both texts (`up_restarts_a_gateway_once_a_bad_edit_of_its_keys_has_been_undone`). Running nodes still call the restored file a trouble until it has its newline.
