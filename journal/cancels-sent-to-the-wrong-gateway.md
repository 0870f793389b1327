# Cancels sent to the wrong gateway

**Found by** a tester.

**How it showed.** A gateway restarted while etcd was down. Up to a third of the cancels through either proxy went to it, got 503, and ended nothing. And with two of six gateways frozen, cancels behind HAProxy took up to 456 ms.

**Cause.** The proxies took any answer to `/health` to mean that a gateway could pass a cancel on. HAProxy also took seconds to notice silence, and spent 150 ms on each silent gateway that it tried.

**Fix.** A gateway answers that question itself, at `/health/cancels`. HAProxy asks every 50 ms and waits as long, so gateways that fall silent together are all out before a cancel's second try.
Clients with no key can delay every check, so the same gateways are listed again as backups, with a patient check.

**Test.** `cargo test --test end_to_end -- never_read_its_list freeze_together`.

**Cost.** HAProxy's file lists each gateway three times, and makes 20 more checks a second of each. A gateway that is ready but cut off from the others still gets cancels, and answers them with 503.
