# `baton up` keeps its table

**The problem.** `baton up` made a new table and a new secret for each run. After a restart, 296 of 296 resumes got a false `conflict`, and a file, `last-run`, made it refuse every ID for 61 s.
It also watched its gateways for ever, to know when a new table could be confirmed.

**Now** the replicas' disks and the secret are in `--state-dir`, and the table is made ready before any gateway starts. At that moment `baton up` knows that none of its gateways runs, so it needs to watch nothing.

| Question | Options | Chosen |
|---|---|---|
| When is a table founded? | Whenever the replicas are empty, or only until a file says that one was | The file, `ids/founded`. Otherwise three lost disks would silently become a new table, which serves cancelled IDs. It needs no sync, since `init` leaves a table alone that has been used |
| Who ends the last run's leases? | A gateway that restarts in place does that, but `--port 0`, a reboot or fewer gateways leave some, and their cancels get 503 for ten minutes. Or keep a synced list of addresses. Or go by name | By name. The directory's lock proves that the last run has ended, and its nodes die with it |
| Is the default directory emptied at the end? | It is under `/tmp`, so that looks natural | No: a cancelled ID would be served after a quick restart. Only a directory that a program has made for one fleet is removed, by `baton up` itself, so that a killed benchmark leaves no answers |
| What about `last-run` from 14b02db1? | Honour it once, or ignore it | Ignored. The changelog says to wait 61 s, and no code is kept for it |

**A wrong first try** had the list of members written after the gateways had started, as before. Tests with zones set up their relays from that list, and the replicas need those relays to elect a leader. So the list is now written first.

**Starting got quicker**, although it syncs: 299 to 351 ms for a first run and 289 to 429 ms for a later one, against 531 to 673 ms before. Each is seven starts of `baton up --decode 1`, until `fleet.json`, in the test profile on four busy cores.

## Tests on one disk

With their tables on one shared disk, seven tests got a 503 for a cancel. A probe's syncs there took 2.8 ms at the median, 86 ms at p99.9 and up to 139 ms, so the 503 was right.
Tests that are not about disks now keep their tables in `/dev/shm`. `baton bench`, `baton chaos` and the tests of upgrades and of restarting `baton up` use a real disk.

## The upgrade from 14b02db1

The plan was to lean on a new table's restrictions: move the balancer, drain the old gateways, wait 61 s, and confirm. But a table's refusal of IDs ends 61 s after it is founded, which is before a drain does.
So the balancer holds requests that bring an ID, and the table is left unconfirmed only for its cancels, which would otherwise get a 200 while their stream runs in the old fleet.
