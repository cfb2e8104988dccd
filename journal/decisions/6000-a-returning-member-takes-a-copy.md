# 6000: A returning member takes a copy when that is cheaper, and both go like one more client

**The problem.** On [513 servers](../measurements/4921-where-the-time-goes-at-full-size.md), a zone that was cut off for two minutes took 204 s to heal, and 113 steps were skipped. It was sent 3.3 GB of log, where its rows were 0.9 GB.
On the rig, a forced copy had served after 25 and 25 s, and a replay after 75 and 80. The copies of a rebuild took 35 to 70 s for 0.3 GB. And [a second fault](../bugs/6001-a-crash-during-a-paced-replay.md) stalled pushes long after 0.4.0 would have caught up.

## Where the time of a copy went

With a log too short for a replay, four shards of 83 MB each took 20 to 22 s, which is 4 MB a second. At that rate 0.3 GB takes 75 s.
A source turns [gentle](2101-a-window-of-parcels.md) if three pieces in a row take over 12.5 ms, which it took for a narrow link. On a busy server every piece does, since it waits for the CPU at both ends.
It then sent one quarter of a piece at a time, and rested after each. With that rule off for a node that is half busy, the same copies took 7 to 12 s.

## What we chose

- **A leader orders a copy** if the log that a follower has missed is over twice the rows, and ten seconds old (`grants/copy_orders.rs`). The order is the message with which it has always said that its log does not reach, so the follower's rules for giving up its log are unchanged.
- **A copier answers freshness proofs** with what it knew before, from level 4 on. Without that, a second fault would stop pulls, which a stale member keeps going. `model/src/copier.rs` shows that it may answer with nothing less.
- **A busy source is never gentle.** Nor is one whose group has no majority without the copier, and no throttle holds that back.
- **Replays and copies share one pace** (`catch_up_bytes_per_s`): one window of 16 MiB in the time for which the node's pushes wait. The window shrinks to nothing as late pushes pile up from 4 to 8 MiB. This replaces the four states of pressure and the backoff of [4900](4900-a-replay-gets-the-spare-time.md).
  A replay still gains at least a quarter of what is logged, and a copy moves at least as much.

## Measured

These are mostly single runs, on a machine that compilers kept full. The rig reads its servers' state every 5 s. The earlier builds are 0.5.0 and main before this change, and the later ones also have turns of 30 ms in a crowd. No step failed or was skipped.

```sh
benchmarks/crowd/rig.py embedps cut --workers 700 --byte-ns 14 --packet-us 30 --load 0.4 --shards 4 \
    --rows 1200000 --lasts 45 --log-limit 1500MiB
```

| case | all serve after, s: before | after | slowest push, s: before | after |
|---|--:|--:|--:|--:|
| `cut`, with 2.6 times as much log as rows | 35, 35 | 15, 15* | 1.6, 2.7 | 2.4, 2.5* |
| `pause` | 35 | 15, 20* | 1.6 | 2.3, **9.8*** |
| `kill` | 40 | 20* | 2.2 | 2.1* |
| 3 million rows and a cut of 20 s, so half as much log as rows | 20 | 20* | 2.0 | 2.9* |
| a log of 300 MiB and a cut of 25 s, which forces a copy | 25 | **25**, 15* | 2.2 | 2.6, **5.7*** |
| the same with the rig's usual costs, at half load | 15 | 10 | 0.4 | 0.8 |

\* With a least pace for copies of half of what is logged. On these servers that alone took all the spare time, so it is now a quarter.

The copies themselves took 10 to 13 s after the cut and the pause. The forced ones took 18 to 20 s in place of 20 to 22, on sources that were full, and 6 s in place of 8 to 11 with the usual costs.
So a copy is now bound by the time that its source has to spare. With `sets.py zone` on two sets, all six copies had ended 10 s after the return, and the slowest push took 1.3 s.
The order for a copy and the new pace were not timed apart, except that the forced copies and the large rows show the pace alone. **None of this has run on many machines at the time of writing.**

## What failed, and what was not built

| option | result |
|---|---|
| A busy source is not gentle, and nothing else paces it | Copies took 7 to 12 s, but the slowest push 6.8 and 11.5 s. The throttle's least rate, 128 MiB a second, is more than such a server has. |
| One window for each wait, however many pushes pile up | The case of 6001 passed. But the slowest push took 1.0 to 3.0 s in the story of 4900, which allows 1.5, and 3.3 and 4.5 s on the rig. Workers that do not slow down need the window to shrink. |
| The same with a shrinking window, at full pace from the start | One seed of four took 1.6 s. Pushes do not wait yet when a replay begins, so it now starts slowly. Eight seeds take 0.8 to 1.3 s. |
| The replay as one client of the fair queue itself | Not built. It would get one part in as many as there are workers: a ninth in the case of 6001, which needs over half. |
| The other follower sends the log | Not built. By arithmetic it gains 48 entries a second in that case, where 63 are needed. It would spare the pushes, and is the next thing to try for large rows. |
| A copier keeps its vote | Not built, since it buys nothing. No leader could commit until the copy is whole. |
| A copier keeps its old log on the disk | Not built. A majority without it holds all that is in that log. Its old checkpoint stays, as for any copy, so after the loss of *both* other disks `recover` goes back further than it would have. |
| A copier confirms new entries at once, as a witness | Not built. A second fault would then stall nothing, whatever the sizes. But a replica without rows could hold the longest log and be unable to lead, which changes elections, recovery and the stored log. |

We first took the copier's vote for the thing to keep. It is its answer to proofs that a second fault needs.
