# 4430: Where the five rules meet splits and the upgrade

The rules for `recover`, load marks, parked tables and keyed changes were written side by side. A tester who wrote none of them ran them together on real processes.

## The promises that were checked

- An acknowledged push stays, unless a plan names its loss.
- A named writer's batch counts once, also in a replay from `resume`.
- No table serves another's rows, and a restored or cloned one serves no initial values.
- A fenced writer pushes nothing.
- The commands that the cluster's own messages name bring it back.
- An upgrade needs no stop, can be taken back until `finalize`, and lets workers of 0.4.0 go on.

The bound of 200 ms on reads, and expiry, were not checked. Each row held its table's tag and a count of batches, so one pull showed a loss, a repeat or a mix-up.

## What ran

| Run | Cases | Result |
|---|---|---|
| Random clones, restores, swaps, renames, drops and splits, with kills, reboots, wiped and old disks, and `recover`, which was often killed half way. A third began as 0.4.0. | 56 seeds of five faults, the last 16 on the merged rules | All promises held. |
| Two random lines of the catalog, then `recover` and `adopt` as the messages said. | 44 seeds | All promises held. |
| From the program of 0.4.0 to this one, back, forward again, and `finalize`, under old writers and a follower. Also with 15 nodes, in memory mode, and with splits at each step. | 5 | No step failed, and no count was wrong. |
| `recover` before and after `finalize`, with either command, and beside old nodes. | 12 | The same. |
| Snapshots, tickets, `alter` and followers across the two releases. | 3 | The same. |

Minor faults fell into the midst of calls. The faults that need `recover` struck between calls, so those runs lost no push in flight.
The random drivers depend on timing, and the upgrade runs need the old program, so none is among the tests.

## What they found

**A shard that the plan lists as `ROLLED BACK TOO` is not restarted.** So its old holder of a name is not fenced, and saved a batch on 484 of 1,000 rows after `recover` had succeeded.
A client that remembered a later push halted that shard again. `--force all` avoids both. The fix is to restart those shards too. But a plain `recover` would then close a shard that lacks a load's mark, where it now refuses only that table, so that needs a decision. `tests/known_issues/test_unrestarted_shards.py` has both cases.

**Release 0.4.0 deleted a table that was parked before `finalize`.** Parking needs no level, because a halted catalog cannot finalize. The old program ignored the note, and dropped all 518 rows at the next change of tables.
The fix makes such a folder one that 0.4.0 refuses; see 4460.

**A restore or a clone of 0.4.0 that `finalize` overtakes** waited two minutes, and then said that the catalog had no leader. No table was harmed.

## Wrong guesses

A table whose load a shard had lost was expected to leak as initial values through `lookup`, `changes`, a clone, a snapshot, an export or a follower, or when the old disks were of level 2. Each was refused.
A follower was expected to drop its copy of a parked table, and kept it.

The drivers are in [a patch](../patches/4430-drivers.patch). They depend on timing, or need a build of 0.4.0 in `target/41a38813`.
