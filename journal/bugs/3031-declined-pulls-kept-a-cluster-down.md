# 3031: Retries of declined pulls kept a cluster down

**Found by** the tester of stress. 400 workers used half of three links of 100 Mbit/s. After a burst or a lost zone, all 48 shards refused for as long as the workers ran.

**Cause.** "One more try for each answer" was free, but a decline takes no time. So each part went whole to every replica five times a second. The keys filled the links, and proofs and votes were lost.

**Fix.** One rule in `client/core/backoff.rs` covers pulls, pushes and requests to leaders. In a crowd, a declined request pauses for as long as it has waited, up to 10 ms for each client and at most 8 s.
Each further try is borrowed from the retry budget. A pull tries with one key, and a large push with an offer. A first try still pays for one at each other replica, and a push goes after 8 s without budget, so that its rows stay alive.

**Shown,** in one run each with that load, three nodes of one thread, and a machine that was busy with other work. The workers offer 800 pushes in 16 s. No call failed, and no answer was wrong.

| trigger | pushes saved in each 16 s | longest step |
|---|---|---|
| A tenfold surge of 16 s | 278 during it, and then 2,012, 800, 800 | 19.9 s, and then 0.1 s |
| All steps fall together | 827, 800, 800, 800 | 5.3 s |
| A zone is lost under bunched steps | 800, 800, 800 | 2.7 s |
| It returns after 48 s | 800, 800 | 3.3 s |

**Not shown.** Nothing ran on more than three nodes, on faster links or with thousands of workers, and CPUs had no cap but the one thread. So it is not proved that this failed the steps on 513 servers, or that they would pass now.
The zone returned within its grace period. During the surge less was saved than before it, and 190 workers saw no push saved in those 16 s. The three measures were not tried one by one.

**Cost.** A pull that all replicas have declined takes one more round trip. A crowd notices the end of an outage later, by up to the outage's length or 8 s.

**Tests.** `a_pull_that_all_have_declined_asks_for_one_key_until_that_is_served`, `a_crowd_backs_off_from_a_shard_that_declines` and `while_declines_come_late_the_tries_of_a_wide_pull_are_a_trickle`.
