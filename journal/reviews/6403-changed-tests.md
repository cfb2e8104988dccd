# 6403: A second reading of the changed tests

A reader who wrote none of them compared the tests of 5671c53e with those of a879c43a, and judged three earlier changes. Nothing was built or run, so the figures are those of other entries.
No change hides lost data or a wrong answer. The first four rows do not meet the rule that a replacement is as strict, and the fifth shows nothing.

| Test | Verdict |
|---|---|
| `test_line_at_a_paused_node.py` | **It is weaker.** The bound of 3 s is gone, and more pulls must only be sent anew than hedged. Nearly half could wait out their 12 s, or all could leave late. Only a story still bounds the time, at 1.2 s. The bound should return. |
| `test_lost_large_packets.py` | **It is weaker.** It asked for 150 pushes in 30 s, and now allows each of 20 pushes 90 s. A detour that crawls without copies passes. `gray-worker` is no longer excused, but `make test` does not run it. The rate should return. |
| The slow member and the slow set that sheds, in `balance.rs` | **Both are weaker, and may hide a worse product.** Only the slow nodes were slowed further, from 2.5 to 3.75 times the others, and from 3.75 to 5.6 times. The first has no check that it needs an overload, so it can only have failed on what it tests. Entry 6250 says that one story also failed with the quick nodes slowed alike. Both should return to their ratios, or show that nobody waits at those. |
| The confirmation in the simulator's `healing.rs` | **It is weaker.** It confirms any suspended expiry, without asking whether a `recover` ran or named the table. A needless suspension, which stops all expiry, now passes. It should confirm only what a plan has named. |
| `test_many_readers.py` | **It shows nothing.** Its limit and load are the same, but the checked build passed it before the fix too. The bug is still listed as open, and now has no test that is expected to fail. |
| `mend` in the placement's tests | It is weaker unless the nodes are a multiple of three, since shards that share two nodes count as one set. Nothing bounds a survivor's partners then, which rose from 4 to as many as 13. Entry 6050 records that. The sets must still be whole after a replacement. |
| The placement's count of copies | It is stricter, with 24 in place of 46 and 80. The case that got worse, 44 copies for 30 among 26 nodes, is in entry 6050 and in none of the changed tests. |
| The client's `progress.rs` | It is weaker for a crowd, with 135 s in place of 126, and follows a product that is worse there. A stalled shard is noticed up to 21 s late in place of 8, as the client's rules say. One client keeps the old bounds, and a new test fixes when a crowd asks. |
| `grants/replays.rs` | It is exact about the new rule, but skips the first ten seconds. So it no longer checks that a replay begins slowly, or gives way within a second. The story's bound of 1.5 s for a push is unchanged. Entry 6001 records the cost, 18 or 19 pushes a second in place of 24 to 30. |
| The hedges in `crowds.rs` | It is a little weaker. Hedges may be declined for up to 1.46 s after the pause in place of 0.6, and the story sends its own, so no worker's hedge need be served. It also waits up to 10 s for a moment at which both nodes decline. It still allows no decline for 5 s. |
| The yields in `crowds.rs` | It is as strict about what it claims. It watches for over 2 s, until the line moves again, where it watched for 5. |
| The other two stories of `balance.rs` | They are as strict. One tempts the catalog more, and the other keeps its ratio and its check for an overload. |
| `test_recovered_definitions.py` | It is stricter, since an open case now passes and must name its table. The added flag and the added push answer a new refusal to evict at random, and the checks of rows stay. |
| `test_recover_meanwhile.py` | It is as strict about the time of the expiry. That an operator must now confirm is a cost that entry 6350 records. |
| `test_copies_before_finalize.py` | It is stricter, since a running follower must now spare training too. No follower runs across `finalize` in it any more, as the rule that it checked there is gone. |
| `test_long_messages.py` | It is as strict. Both times grew, from 3 and 6 s to 5 and 10, and the message still takes twice the timeout. |
| `test_pulls_beside_slow_links.py` | It is as strict, with 100 idle clients for the new threshold of a crowd. Its control with 20 is gone, although so few now have a line too. A unit test covers that. |
| `test_shard_count.py` | It is stricter about the refusal. It pulls at once and waits 90 s, so it would miss replicas that lose their freshness only after idling. |
| The merged series in `test_series_and_clocks.py` | It checks more, but keeps two snapshots where the case that showed the bug kept one. By the code that case passes too. |
| The other cases that left the known issues | They keep their loads and limits, and lose only their controls. Those for idle connections, Ray's threads, momentum, renames and `Checkpoints` are stricter. |
| The other stories and unit tests | They are as strict, and the bound in `detours.rs` fell from 16 to 6 s. The new rate in `test_alter.py` and the added save in `test_torch_lines.py` follow recorded fixes. |
| `test_a_teams_restore_must_fit_at_its_last_step` | It is as strict as `test_the_catalog_checks_that_a_teams_restore_fits`. The old load must still be refused, now by the node, and a new case reaches the catalog's check. |
| `test_after_the_restore_of_one_table_from_another_line` | It is as strict about the rows, and adds a refusal. The job now needs a `roll_back()` where it went back by itself, which the test shows openly. |
| `test_one_table_of_an_abandoned_line_is_not_mixed_with_the_others` | It is as strict, since only the words of the error changed. |

## Tests that could fail by chance

These were allowed to fail, and now must pass. None is marked `heavy`, so each runs on two cores beside other tests. The likeliest comes first.

| Test | Why |
|---|---|
| `test_dead_connections.py` | It allows 6 s of real time, where the simulator needs 5.0 to 5.3. |
| `test_full_line_of_pulls.py` | Its 600 threads get about five answers each, and must be within a factor of four with no error. A like load once gave an error whose cause is unknown. |
| `test_many_readers.py` | It compares steps of about a millisecond beside 100 busy threads. |
| `test_crash_during_a_replay.py` | The member must catch up within 35 s on servers at about 80% load. Entry 6001 has three runs. |
| `test_line_at_a_paused_node.py` | It compares two counts that depend on how long the lines are at the pause. |
| `test_long_messages.py` | Progress is seen every 2 s, and the proxy's buffers are not bounded, so a push's last bytes can seem to stand still for 5 s. |
| `test_idle_connections.py` | All of 3,000 or 4,200 clients must connect within their timeouts, even at a node that has no place for them all. |

## What was done about it

- The paused line has its bound of 3 s again, and the lost packets their 150 pushes in 30 s. Both keep their new counts too.
- Both stories of `balance.rs` have their old ratios again, with all nodes slowed by half as much more. At that load the member did not get its lead back within 150 s, so the story's last part returns to its old speeds. We did not try whether the old code would have.
- `healing.rs` now fails on a suspension unless the catalog was recovered. It does not check which tables the plan named.
- The readers' case was run on release builds, as [6154](../bugs/6154-resting-readers-held-the-window.md) says. In `make test` only its unit test can show that bug.
