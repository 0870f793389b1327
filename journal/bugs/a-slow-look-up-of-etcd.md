# A slow look-up was taken for a silent etcd

**Found by** an independent check of the operator's tools.

**How it showed.** With the first of two name servers silent, `baton status --etcd` failed with "timed out".

**The cause.** The C library asks the second server after 5 s, and the 2 s for connecting to etcd included the look-up. A node tried again, and got through once a try was waiting as the answer came.

**The fix.** The look-up has 12 s of its own. `baton ids confirm` needed no change, since it dials for 10 s and remembers a late answer.

**The cost.** While no name server answers, a node that must connect anew waits up to 12 s on each name in `--etcd`, where it waited 2 s. That matters only if the list has an IP as well. TCP and TLS now have 2 s each.

**The test.** `a_slow_look_up_takes_none_of_the_time_for_connecting`.
