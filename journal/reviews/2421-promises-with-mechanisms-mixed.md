# 2421: The promises with many mechanisms at once

**Problem.** Eviction, `alter`, splits, zones, `recover --from`, snapshots and the gateway each had scenarios, but few met in one. Splits had none with lost disks, `recover` or memory mode.
`mixtures.py` builds on the job of `whole-job`, and [the upgrades](2420-an-upgrade-between-two-releases.md) use the same load.

## What the first runs showed

They ran at load averages of 100 to 210 on 32 cores.

| Break | Cause | Outcome |
|---|---|---|
| Two wiped nodes had no replicas after 270 s, and the catalog barred three sound nodes. | A new layout of any table restarts every copy. The job altered each second, and a copy took longer. In `whole-job` the shards are small enough to slip through. | A known issue, since deferring an `alter` could block the lower `max_rows` that a repair needs. `alter-beside-rebuild` and a story keep that pace and fail. The mixed scenarios double their pause between alterations while a copy runs. |
| A snapshot failed though only one zone was lost. | Its lease of 10 s ran on while the shard had no leader to log a renewal. | Fixed: the lease now pauses. |
| `stats()` showed 4,336 rows right after `max_rows=3000`. | It returns what it has after its timeout, here 2 s. A starved leader, which was voted out just then, had probably not heard yet. | Seen in one run. The check is unchanged. |
| A shard without a majority seemed to answer. | The checker's error, below. No client had named that shard. | Fixed. |
| The PyTorch worker was not served at the start. | Its first pull began after 90 s, since it was importing PyTorch, and took 0.3 s. | The check is unchanged. |

## Is `relabel.py` as strict as the oracle without it?

Records without splits do not pass through it. For the others, it was weaker in two more ways than [its entry](2350-promises-across-splits.md) says.

- A key that was read and never pushed got an arbitrary shard. That could both hide and invent an answer without a majority. The last read now has those keys too.
- A push that failed on a shard with none of its keys had not failed at all. That now breaks P9.

The self-test now also judges 28 of its records as if they were from before a split, with the same verdicts.
Twelve receipts do not reach all of sixteen shards. The sums still show a lost push there, but not which one `recover` gave up, so those scenarios use 80 on four shards.

## An expected failure that failed too easily

[The story of a slowly freed log](../bugs/2194-four-stories-on-an-edge.md) asserted the long wait before its premise, 45 saved pushes. So a shard that nearly stood still would have passed as the known bug.

| a job on the rows takes | pushes saved in 90 s, on four seeds | the slowest, s |
|---|---|---|
| 70 ms | 102, 105, 127, 100 | 67, 40.0, 39, 58 |
| 90 ms | 74, 72, 68, 48 | 33, 86, 89, 95 |
| 110 ms | 37, 40, 0, 37 | 82, 121, none, 98 |

The slowest pace never met the premise. The premise comes first again, at 70 ms and on up to twelve seeds. Why one run saved nothing was not studied.
