# Logins that locked a fleet out of etcd

**Found by** an independent check of the operator's tools.

**How it showed.** With `--etcd-login`, 204 nodes and etcd on one core, one restart left that core 80 to 96% busy for good, and nobody listed. An etcd that came back empty was never used again. A gateway that had lost etcd showed no trouble. `--etcd http://host:99999` meant port 2379.

**The cause.** Every connection logged in, gave up after 4 s, and tried again within 3 s. A login is a bcrypt of 70 ms, which etcd finishes for a caller that has gone, and it runs them all side by side. So none ended in time. "Authentication is not enabled" counted as a failure.

**The fix** is [`login.rs`](../../crates/cluster/src/membership/etcd/login.rs).

- A process has one token, and keeps it until etcd refuses it. A pause of etcd then costs no login.
- A login gets 90 s or more, once a cheap call has shown that the server is not frozen. The lease is renewed meanwhile, which needs no token.
- After a failed login the wait doubles, up to a minute, and is at least as long as that login took. A wrong password costs a bcrypt too, and would have had the same effect.
- A server with no logins is used without one. Records are signed, so that lets nobody join.

Keeping the token has a trap. etcd's simple tokens name an index of its log, and an emptied etcd holds a call with a later one until it gets there. So a token also counts as refused if a call without one overtakes it by two seconds.
A node that has failed for a few seconds reports a `Trouble`.

**The fix had a bug of its own**, which another independent check found. A server that fell silent during a login held a gateway for 144 to 176 s, beside a healthy one. A login now leaves a silent server if another answers, but only once for each token, or a fleet would overload each server in turn (`a_login_does_not_wait_for_a_silent_server_beside_one_that_answers`).

**With 500 nodes**, and etcd 3.4.23 on one core of a busy machine, one run each. The time is until `etcdctl` listed all of them, and went on doing so. It must log in too, and no listing that it got after the restart lacked a node.

| etcd is | Seconds | Its CPU, s, until 30 s later |
|---|---|---|
| restarted | 40 | 41 |
| paused for 10 s | 0.7 | 4 |
| emptied | 8.9 | 5 |
| then given its login again | 36 | 40 |

**The tests.** `a_fleet_whose_logins_all_come_at_once_is_not_locked_out_of_etcd`, `nodes_with_a_login_register_with_an_etcd_that_comes_back_empty`, `a_lost_etcd_is_a_trouble_until_it_is_back` and `only_a_missing_port_gets_the_default`. The first three fail on 0e5492c2.

**The cost.** One more call on each connection. Two servers that freeze in turn, each in the middle of one node's login, hold it for up to three minutes. If a password is mended in etcd, and not in the file, a node may take a minute to notice.
