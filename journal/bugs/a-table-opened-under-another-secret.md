# A table was opened under another secret

**Found by** an independent check of the ID table, on real processes, before the table's disk was released.

**Symptom.** A fleet was restarted on the same disks with another secret. Every node passed `/health` and served at once. An ID was served 2 s after its cancel's 200, and a finished ID and body got another text and another bill. Nothing was logged.
Three ordinary mistakes led there: a second `baton up` with `--secret-file`, a state directory that had lost its `secret`, and a Kubernetes secret that was made again beside the old volumes.

**Cause.** A record's key is a hash of the tenant and the ID, under the secret's salt. A running node refuses a new salt, and a table in memory could not outlive one. A table on disk could, and then seemed to know no ID.

**Options.**

| | |
|---|---|
| Hash IDs with no salt | Anyone could then aim IDs at one shard, and read IDs off a disk by guessing |
| Treat the table as new, with its minute of restrictions | It silently loses every kept answer, and gives second texts after that minute |
| **Keep a digest of the salt in each frame's state, and refuse the disk** | Chosen. A gateway can reach only replicas that have its own salt, so one check at a replica's start covers the fleet |

**Cost.** Nine bytes in each frame. A new salt now needs empty disks, and the message says so.

**Test.** `a_table_is_opened_only_under_its_own_salt`, which also changes the secret and keeps the salt.
