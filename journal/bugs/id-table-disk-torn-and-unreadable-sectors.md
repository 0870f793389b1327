# ID table disk: a torn sector shortened the log, a bad one gave SIGBUS, and a shared volume was counted twice

**Found by** a review of the code, and [the disk's own journal entry](../id-table-disk.md#what-is-still-weak). None had been run.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A power cut loses frames that were acknowledged. On three disks it loses commits | Frames were not padded, so an append rewrote the sector in which the last ones ended | Each frame of the log is padded to 4 KiB, inside its payload. 0.2.0 stops at the end of the content, so the format is the same | `a_power_cut_that_spoils_the_sector_of_a_write_loses_no_earlier_frame`, which fails without the padding |
| A replica dies of SIGBUS at every start | Its files are mapped, and a bad sector under a map is a signal | Each file is read through first. Three failures with EIO, a second apart, make the disk count as empty. One would let a moment's fault of a network volume empty every disk | `a_sector_that_cannot_be_read_makes_a_disk_empty`, `a_file_whose_reads_fail_as_a_bad_sectors_do_is_unreadable`. No real bad sector was tried |
| Replicas on one volume fill it, and all exit | Each counted all its free room as its own | Each divides it by the replicas that run in the directories beside its own | `replicas_side_by_side_on_one_volume_share_its_free_room` |

**Cost.** The device writes the same pages as before, but the log's file grows by at least 4 KiB a sync: 80 KB/s when idle, and up to 4 MB/s more when busy, so snapshots come sooner. A start reads its files twice, the second time from memory. The first frame after one of 0.2.0's still shares a sector with it.

**What is left.** Replicas that share a volume from different parents, or from different containers, cannot see each other, which is a known issue. `statvfs` cannot tell another replica's files from ones that will never grow, and dividing by `--shards` would shrink every table that has its own disks.
