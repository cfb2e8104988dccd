# 4991: The closing timing of 0.5.0

**Result.** No run broke a promise, and no step failed. A row costs about what it does on 41a38813. Most targets for overload are met, and most for speed are missed.

**Method.** This build, 41a38813 and 0dce483 took turns for three rounds. The build is 19c6d713 for the peers and the variants, and 06550533 for the rest. [The log](../../benchmarks/results/present.txt) has every run and its command.
To save time, we ran three jobs at once on one machine. **That was a mistake:** the same job's cost varied by half, and every version fell behind at times.
So the faults in memory and the run of 60 s were timed again alone, and both sets are in the log.

**Left out.** We did not search for a capacity, or time the floor, `small-steps`, `one-shard`, `one-set` or the variants on disk. 0dce483 ran no fault on disk. The rig's cut and its slow set were not run again.

| Server CPU a row, round by round | Share of 41a38813 | Share of 0dce483 |
|---|---|---|
| in memory, unpaced | 0.95, 1.37, 0.92 | 0.81, 1.05, 0.68 |
| with one copy | 0.92, 0.98, 0.78 | 0.44, 0.75, 0.89 |
| on disk, with 4 workers | 1.19, 0.68, 1.68 | 1.01, 0.34, 0.85 |
| `lockstep` | 1.06, 1.02, 1.03 | 0.71, 0.78, 0.74 |
| `steep` | 1.08, 0.85, 1.11 | 0.70, 0.63, 0.71 |
| `hot-shard` | 0.98, 1.05, 1.03 | 0.68, 0.75, 0.75 |
| `full-step` | 1.05, 1.07, 1.07 | 0.67, 0.71, 0.57 |

## What is worse than on 41a38813

- **In memory, all replicas are back 2.9 to 5.5 s after a fault,** against 1.1 to 3.2 s, in twelve pairs of twelve. [The paced replay](../decisions/4900-a-replay-gets-the-spare-time.md) is the likely cause, but was not timed by itself.
- **Steps waited half a second in three of those twelve runs,** two with a kill and one with a slow node. 41a38813 waited 84 ms at most. In the two kills the client's cost was high too, which points to the machine. A regression is not ruled out.
- **2.46 million rows a second in memory held in no run of 60 s.** Alone, the p99 waits were 1,295, 1,840 and 82 ms. 41a38813 once had 7 ms, but ran this only beside other jobs, where it missed too.
- **`full-step` costs 5 to 7% more,** and `lockstep` 2 to 6%, in all three pairs.

## The targets for overload

The figures are those of [4990](../decisions/4990-a-crowds-buffers-use-spare-memory.md), from before the paced replay. None of these runs was on real machines.

| Target | Verdict | What stands in the way |
|---|---|---|
| 90% saved at 110, 200 and 1,000%, with no election and bounded memory | Met, 9 of 9: 94 to 100%, in at most 313 MB | |
| the same with twelve shards | **Missed** once: 88, 93, 94% | Four elections that we cannot explain. |
| a dip's backlog is gone within 75 s | Met: 40 to 43 s | |
| a member is paused or cut off | Met for a pause, and for a cut in [4710](4710-the-overload-targets-three-times.md) | |
| a start at once, or lockstep, fails no step | Met, 6 of 6 | A start still saves little for 30 s. |
| a push waits at most 1 s for the next leader | Met for a kill: 0.5 to 0.6 s. **Missed** once for a pause: 2.4, 0.8, 0.8 s | Not known. |
| a few dozen workers are no worse than on 41a38813 | **Missed** | See above. |
| one controller for each connection | **Not built** | The simulator does not model connections. |

## The targets for speed

Ratios are to 41a38813, of three noisy pairs where the targets ask for five.

| Target | Verdict | What stands in the way |
|---|---|---|
| a growing table waits a quarter as long | Met in two of three: a median of 89, 2,056 and 152 ms against endless, 3,627 and 4,637 | A [second cause](4762-what-a-part-still-costs.md) is not found. |
| a lone worker's acknowledgement takes a fifth | Met at the median: 0.14, 0.11, 0.11. The p99 is unchanged. | |
| one shard on six cores gives 1.5 times the rate | **Missed:** 1.27, 2.41, 1.16, and 1.12 in [4761](../decisions/4761-stripes-side-by-side.md) | The cores are busy, and a row costs no less. |
| parts on 16 shards cost 0.75 | **Missed:** 0.97, 1.29, 1.06 | It needs one entry and one answer for a set. |
| `one-set` gives 1.4 times the rate | **Missed:** 1.05 in 4761 | The memory's bandwidth. |
| the standard job in memory costs 0.85 | **Missed:** 0.95 at the median | It was not attempted. |
| half the p99 acknowledgement on disk, and half the floor's capacity | **Missed:** 110, 1,199 and 90 ms against 67, 900 and 45, at only 0.43 million rows a second | [The shared disk's slow periods](4780-the-tail-on-disk.md). |
| checkpoints write at most 1.2 times the log, and a restart takes at most three times as long | Not measured on an idle table. Under load all writes were 1.2 times the log's, and a restart took 7 to 12 s against 8 to 9. | |
| a row takes 1,300 bytes, or 750 in float16 | Met in [one capped run](4781-the-price-of-a-stored-row.md), and for float16 only by calculation | |
| restores, `stats`, small tables and PyTorch modules | [A rebuild](4783-many-small-tables.md) fell from 25 to 6 s, and `stats` from 11.5 to 7.1 s. **[Restores](4801-why-a-restore-is-slower-than-a-snapshot.md) are no faster.** Modules were not timed again. | Three replicas each log and insert the rows. |
