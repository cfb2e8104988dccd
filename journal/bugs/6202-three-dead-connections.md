# 6202: Three dead connections at once delayed a push for up to 11 s (K47)

**Found by** the simulator.

**How it showed.** A worker cannot reach the leader, one follower cannot send it entries, and the other misses its answers. A push then waited for 7 to 11 s in some seeds.

**Cause.** The worker tried one follower at a time, and its pause doubled with each loss. The nodes find a broken lane only by losing something on it, so the second follower's repair began only when its turn came.

**Fix.** A small push that has waited for a second takes all detours at once, as far as the retry budget allows. The next goes through the member that has answered.

| option | seeds | longest wait in each, s |
|---|--:|---|
| before | 4 | 5.0 to 11.1 |
| the other member after each loss, and slower doubling | 12 | 6.0 to 8.1 |
| no doubling for three losses | 12 | 5.0 to 10.0 |
| **all detours at once** | 16 | **5.0 to 5.3** |

Four of those seconds are the time in which the kernel gives a connection up, which any dead link costs. We did not shorten that, since behind a slow link an earlier detour only adds copies.

**Tests.** The story `a_worker_is_served_though_one_relay_cannot_send_and_the_other_loses_answers`, whose bound fell from 16 to 6 s, a test of the client in `detour.rs`, and `tests/faults/test_dead_connections.py`.

**Cost.** One more copy of up to 128 KiB for each follower. Larger parts, parts that need a grant, and workers in a crowd still try one follower at a time.
