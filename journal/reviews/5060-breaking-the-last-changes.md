# 5060: Trying to break the last changes of 0.5.0

A reader who wrote none of it tried the changes from 8e93d930 to 9dc15db9, by reading and on real processes. The servers were a release build of cd35156a, on a busy machine. No Rust was built, so its tests were read and not run.

## A wrong answer: rows that came back without their offsets

[5030](../decisions/5030-offsets-after-recover.md) argued that if all shards are at one batch, each has the ranges of all batches. That holds only if the backup has the table of offsets, which `snapshot(tables=[...])` easily leaves out.
In these cases `resume` kept the rows and gave no warning. The tests are in `test_torch_lost_offsets.py`.

| What happened | Result | Now |
|---|---|---|
| `recover --from` such a backup, with `--empty`, as its error advises | Samples counted twice. | The job goes back after every `recover`. |
| The same after a drop of the table, which is its other advice | Samples counted twice. | It goes back if the table is gone. |
| A restore of such a backup into a new cluster | Samples counted twice. | The same. |
| A restore of it after a roll-back | Samples counted twice, or were skipped. | It goes back if its tables have all become younger than that of the offsets. |
| A restore of a whole snapshot, in which one shard's cut lacks the ranges of a batch that another's has | Samples counted twice. Two snapshots stood for the two cuts. | It was left open here, and [5030](../decisions/5030-offsets-after-recover.md) has the fix. |

The folder now records the order of the job's tables when it starts. An empty file, `has-offsets`, says that the table of offsets was created later, since a job may die before its next checkpoint.
An operator's roll-back now records the log indexes too, or the next resume would repeat it.

**The price.** A job with offsets repeats the steps since its checkpoint after a `recover` that lost nothing, and after a restore of its rows alone even if the log still fits them.

**A wrong first try** compared the tables' origins, but a restore keeps those. A table's ID would be exact, and would close the open case too: go back if a step is half pushed and the ID of the offsets' table has changed.
The extension does not show Python the ID. A cursor of `changes` notices a restore, but a shard also starts over for other reasons.

**One test changed with this.** `test_a_recovery_before_the_job_began_and_a_split_leave_its_rows` no longer expects the first resume after `recover` to keep the rows. It still requires that of the resume after the split.

## What held

| Subject | Tried |
|---|---|
| `offsets` after `recover` | Two recoveries, with a split, a roll-back or a resume between them. A fork, two ranks, a team's token, levels 1 and 2, and a backup with a stale plan. `recover` refuses a backup of another line, and a job that runs through it is fenced. |
| Clipping | 16 tables in one push, through NumPy, `Embedding` and a collection. Each wire, widths of 1, 7 and 1,024, a scheduler's factor, `max_gradient`, and 16-bit rows and state. Rows beside a clipped one, SGD's tables and the caller's array were untouched. 300 clipped pushes in a row stayed bounded. |
| Lookups at followers | 260 clients, and 24 rounds of a swap and a drop, in six of which a follower was paused. None of 960 askers opened an old table. We did not count how many a follower answered. By the code, it answers only after a proof of freshness that began after the request. |
| Level 1 | A table is created, altered and renamed. A deletion of 600,000 or five million IDs happens whole or not at all. The refusal of 0.3.0 was only read. |

## The paced replay

Each row is one run of the rig of [4900](../decisions/4900-a-replay-gets-the-spare-time.md), with more faults added. No step failed, and the load generator found no promise broken.

| After the return | Slowest push, s | All serve after the last fault, s | Elections |
|---|--:|--:|--:|
| The member is cut off again for 5 s, four times. | 1.9 | 23 | 3 |
| Another member is killed after 8 s, and started 37 s later. | **49.7** | 48 | 12 |
| With five replicas, two return after 30 s. A third is killed 8 s later, and started after 27 s. | 14.9 | 18 | 13 |

In the second run the shards saved almost nothing for 20 s, since their majority needed the member that was behind. Pacing makes the time in which that can happen three to four times as long. The known issue now says so.

By the code, no replay starves for ever: it is due a tenth of an entry in each tick even on an idle shard, and one that a majority needs is not paced.
But what is due is turned into bytes by the size of the *newest* entry. If most entries are tiny and the missed ones are large, a replay may get only one append in each round trip. We did not try that.
No run had more than one election in its last third. We did not trace the earlier handovers. A stand-in passes it only to a less busy node that leads two fewer, and at most once in 10 s.

## The second reading of changed tests

| Test | Verdict |
|---|---|
| `the_pace_of_a_brownout_is_not_kept_for_a_follower_that_returned_during_it` | As strict. It still requires a wait during the brownout, and the same pace under the same links afterwards. The old first case keeps its bound in a story of its own. |
| The unit tests of `grants/stragglers.rs` | As strict. The bounds are unchanged. The straggler now takes ten entries in each tick, where it used to gain without taking any. |
| Those of `grants/replays.rs` | They are new, and bound the pace from both sides. They call `Replays` alone, so nothing of them covers `Pressure::of`, or the rule that a follower which a majority needs is not paced. The story does not kill a second member either. |
| Two tests of `access.rs`, two cases of `test_relays.py`, and the levels of `a_deletion_of_any_size_is_one_part` | Gone with their behaviour. New tests require that 0.3.0 is refused before any proof, in both directions. |
| `levels_that_are_changed_on_the_way_fail_the_proofs` | As strict. It flips another bit, since the old one now makes a caller of 0.3.0. |
| The swap and the large deletion at level 1 | They changed with the documented behaviour, and require that a refusal changes nothing. |
| `test_tables_are_created_and_changed_before_the_upgrade_is_finalized` | **Weaker, and mended.** It had lost level 1 altogether, where only its drop is refused. |
| `test_offsets_that_a_shard_has_lost_take_the_job_back`, and the test of huge gradients | Stricter. Their expected failures must now pass. |
| `test_failing_seeds.py` | Eight seeds were allowed to fail, so they required nothing. A ninth had to pass, and went too, but [4890](4890-a-second-reading-of-the-round.md) had found that it shows nothing. All nine pass on 9dc15db9. |
| `test_each_known_issue_has_a_test_or_says_so_and_each_expected_failure_is_documented` | **Weaker,** and openly so. An entry may now say that it has no test, as 19 do. |
| The promise check | As strict. No limit or excuse was added to an existing scenario. A kill now takes a node's children too. A restored copy is synced, so that a power cut does not destroy it. The planted bugs only follow the code, and one also removes a second guard. |

These changes came after 9dc15db9.

| Test | Verdict |
|---|---|
| `full-disks-memory` | The old one was wrong, since `docs/sizing.md` already stated that refusal. The new one excuses it only in rounds with two or three full disks, until the cluster has healed and serves. Its workload and other checks are unchanged. |
| `gray-worker` | **Weaker.** It may now break P12 and P13, for a known issue. The scenario is unchanged, so this is a regression that is listed and not fixed. |
| `in_background` of `test_follow.py` | As strict. It only shows a loop's error in more cases. |
