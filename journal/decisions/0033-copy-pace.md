# 0033: A copy gives way where its pieces are slow

> **Partly superseded** by [2101](2101-a-window-of-parcels.md), which keeps several parcels under way. The rule for slow links remains.

**Problem.** A rebuild filled a slow network and stalled steps ([032](../measurements/0032-separate-machines.md)). Several copies leave one
node, each with a piece of 1 MiB under way, and rows wait behind them.

**The test.** Ten one-core VMs: six servers on links of 800 Mbit/s, 32,000 rows a second each, and one server killed.
The machines' speed changed more between runs than the options did, so these took turns every 4 s within one rebuild, in
a build that was not kept.

| pieces | longest step wait in each second, ms |
|---|---|
| 1 MiB, no rest | 71 to 101 |
| 128 KiB, no rest | 34 to 127 |
| 256 KiB, and a rest of twice the delay | 38 to 61, and once 99 |
| almost none | 31 to 51 |

**Choice.** The third, but only after three slow pieces in a row while clients pull (`replica/copy_pace.rs`). The source
decides, so no message changed. Before is `c09f6b7` and after is `8b91ad8`, which also has the two changes of
[034](../measurements/0034-thirty-four-machines.md). The last three rows are from network namespaces on one machine that had other work.

| links, Mbit/s | rebuild, s: before | after | longest wait, ms: before | after |
|---|---|---|---|---|
| 800, on the VMs, two runs | 12, 18 | 42, 41 | 83, 5 steps skipped | 114, 59 |
| 800, two runs | 12, 25 | 25, 26 | 61, 8 steps skipped | 41, 129 |
| 500 | 23 | 42 | 3 steps skipped | 7 steps skipped |
| unlimited | 3.4 | 4.2 | 49 | 35 |

**It is a trade, and a partial cure.** On the VMs, the typical second of a rebuild went from about 75 ms to 30, and shards
lacked a replica for about three times as long. With little slack it does not help: a copier also fetches and applies
the shard's entries, which cannot be slowed. On 34 machines that were 76% busy the copies took 81 s, and steps were skipped.

**What failed.** A worker that is behind pulls right after it pushes, so its pull queues behind its own push. The client
was made to hold such a push until the pull had ended. After a stall of 0.4 s, workers were behind for 3.0 s on average,
against 3.3 s without, in six stalls each. That is no more than the noise, so it was removed.

**Guessed wrong.** That the copy was all of it. With one shard for each server, a loss leaves one server leading two, and
it sends two thirds more for good. On links of 600 Mbit/s, steps were still being skipped after the rebuild had ended.

**Found later.** On saturated links of 100 Mbit/s, a rebuilt replica stayed behind until the load ended. That was not the copy: see
[036](0036-lagging-replicas.md).
