# A holder that nobody asked

**Found by** an independent check of sampled answers.

**How it showed.** A zone was killed, and 8 of 8 resumes failed beside their live backups. Once the holder had been cut off from etcd, and the resumes came to a gateway that had just started. Once the lost gateway's address had come back in its holder's zone.

**The cause.** A search took its candidates from the list of members: those that this process had seen listed, outside the zone that the owner's address has now.

**The fix.** A gateway that holds anything has a lease, and each renewal now lists those. A sampled answer's search asks them all, after the others.
The owner's record could name its holder instead, but a version may gain one with no swap.

**The tests.** `a_new_gateway_finds_a_holder_that_has_left_the_list` and `a_backup_is_found_though_its_owners_address_is_back_in_its_holders_zone`.

**The cost.** A renewal's reply grows by a name and an address for each gateway. For a minute after a gateway's death, a lost answer may be called missing.
