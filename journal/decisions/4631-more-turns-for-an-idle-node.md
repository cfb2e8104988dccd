# 4631: More turns for a node that is nearly idle (not merged)

> **Superseded** by [4763](4763-turns-for-a-lone-worker.md), whose rule for a lone worker was merged.

## The problem

One worker that pushes every 20 ms waits 24 ms for each acknowledgement, and one that pushes every 103 ms waits 3. A node earns a turn every 15 ms and saves four, and a push takes about three of each node's.
With no limit on turns the wait was 2.3 ms, for twice the syncs and 18% more CPU. So the limit should go only while a node is nearly idle.

## What was built

[The patch](../patches/4631-more-turns-for-an-idle-node.patch) gives a node eight times the turns while no shard gets more than one entry in a turn's period, its log grows by under 4 MB a second, and it is not saturated.
The number of turns is no sign of idleness, since it is at the limit for one worker as for a thousand. Nor is the process's CPU time, which on real machines is a quarter of what a saturated core spends.

Five pairs in turn with 41a38813, on twelve cores of an AMD EPYC. The candidate also had the round's other changes.

| | 41a38813 | With the patch |
|---|---|---|
| lone worker: median acknowledgement, ms | 23.3, 26.2, 23.9, 24.5, 23.7 | 2.4, 2.0, 2.7, 2.5, 2.4 |
| its syncs a second; its server µs a row (medians) | 67; 57 | 122; 74 |
| memory mode at full speed: server ns a row | 1,029, 1,333, 1,255, 982, 1,182 | 959, 1,178, 988, 1,229, 872 |
| five workers on disk: server ns a row | 1,667, 1,990, 1,997, 2,411, 2,003 | 1,763, 2,001, 2,336, 3,259, 1,843 |

The host was contended in the third and fourth pairs. The last old run in memory mode had a lagging replica. Loaded nodes show no difference beyond the noise.

```sh
embedps bench --nodes 3 --rows 100000 --workers 1 --ids-per-step 100 --period 20ms --warmup 1s --seconds 2
embedps bench --durability memory --no-pause --warmup 1s --seconds 4
embedps bench --rows 2000000 --workers 5 --warmup 1s --seconds 3
```

## Why it is not merged

It takes a tenth of the time, where the target was a fifth. But seven of 584 stories fail with it.

- `packets_and_syncs_are_bounded_at_80_steps_a_second` counts 143 syncs, where 100 are allowed. I had guessed that each of its steps reaches every shard, which would have kept it from counting as idle.
- In two stories of `lagging` and three of `stragglers`, a follower with little room no longer catches up. The likely cause is that a leader whose window is full logs few entries, and so looks idle and speeds up.
  A next attempt should not count a node as idle while pushes wait or a follower is behind.
- With seed 0, `a_restored_table_does_not_lose_its_name_to_what_is_left_of_the_old_one` ends with readings that the judge calls invented and applied twice.
  That was the judge's fault: a push that was never acknowledged had been read and then rolled back, and the judge allowed that only for a refused one.
