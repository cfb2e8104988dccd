# 2470: The planted bugs after the replica was rebuilt

**Problem.** The planted bugs left CI when the replica was [divided into parts](../decisions/1300-parts-that-own-their-state.md). By release 0.3.0, 147 of the 292
no longer fitted the source or named a test that had moved. The scratch copy lacked `golden/`, so no unit test of the replica even compiled there. Splits,
levels, eviction, spools, `recover --from` and prefixes had no planted bugs.

**Choice.** Nearly every bug guards a promise, and most needed only a new path. So 282 are kept and ten retired, and 35 are new.

**Result.** Of the 317, 315 were run and caught: 30 last on 7c0df275, 3 on e49ea57a, 145 on a573056f and 137 on 0723f1f1. The last two commits have level 2.
There was no time to run `state-saved-apart` and `retiring-replica-sends-a-piece` after their last edits.

**How they were run.** On a busy machine, one build for each bug took 20 s to 5 minutes, and 87 bugs took 38 minutes. For the rest, a throwaway script put
each edit behind an environment variable in one scratch build. A Rust test had to pass with its switch off, and fail in the expected words with it on.
That does not prove that each patch compiles as it is written. `make planted` still builds once for each bug, because about 45 of those switches had to be written singly.

## Seven survived their old tests

None showed a bug of the program.

| bug | why its test passed | repair |
|---|---|---|
| `snapshot-returns-early` | The workers of the old test now take a ticket first, so it no longer depended on `snapshot` itself waiting for its cut. | `test_a_snapshot_holds_no_push_that_is_made_after_its_call_has_returned` |
| `order-takes-any-source` | `recover` now looks at the node again before its last step. The node's own check still covers the time after that look. | `a_node_that_lacks_the_source_of_its_order_refuses_it_even_if_it_is_forced` |
| `moves-without-a-checkpoint` | Probably an ordinary checkpoint came before the crash; that was not traced. | `in_memory_mode_a_learner_needs_a_checkpoint_and_a_voter_does_not` |
| `catalog-before-unseen-shards` | A shard that is not restarted before the catalog is now asked first. | The bug takes out what both rules rest on. |
| `copy-taken-for-original` | A follower now also refuses any table that has rows of its own. | Both rules are taken out, and `follower-overwrites-rows` takes out the new one alone. The old one matters by itself only with `--overwrite`, which this test does not give. |
| `ages-while-disks-are-full` | It took out two rules, and its story passes without both; that was not traced. | It is two bugs now, each with a test that was there already. The second is `decline-goes-unnoted`. |
| `retiring-replica-sends-a-piece` | It was caught on e49ea57a. Since then a retiring replica also forgets whom it was feeding. | Both rules are taken out. This was not run. |

The story of a load from a snapshot now also orders the shard to begin before its last parcel, for `half-loaded-shard-opens`.
Seven bugs made their tests fail in other words than before, which are now expected.

## Retired

Their tests stay.

| bug | why | the test that caught it |
|---|---|---|
| `rebuild-never-ends` | It cost only time, and copies are paced in another way now. | `a_rebuild_ends_though_the_log_has_room_for_no_entry` |
| `replaced-replica-halts` | It needed four edits against two rules, so it showed little. | `a_replaced_replica_does_not_pass_its_halt_on_to_the_new_history` |
| `rounds-by-stripe` | The rounding is no longer told where a row lies. `rounds-by-own-dice` stays. | the simulator's seeds |
| `ages-in-a-new-table` | Its branch is gone. | `a_row_outlives_the_pause_of_a_client_that_was_declined_before_its_table_came` |
| `ids-read-twice` | The split now owns its IDs. | `test_ids_that_another_thread_changes_land_on_their_own_shards` |
| `second-attempt-finishes-first` | Tickets have replaced its rule. | `test_a_second_attempt_with_the_same_metadata_does_not_finish_the_first` |
| `lost-cut-is-served` | Pages of a cut no longer share their code with other pages. `cut-while-copying` has the same test. | `a_replica_that_was_being_built_at_a_cut_does_not_serve_it` |
| `cut-outgrows-its-room` | Old rows go to the disk now. | its successor, `a_cut_is_lost_and_gives_all_back_if_its_disk_is_slow_or_full_or_errs` |
| `number-of-another-thread` | Its code is gone. | `test_a_pass_takes_no_number_from_another_thread_that_is_in_backward` |
| `raw-memory-is-unmarked` | Its code is gone. | `test_other_ways_to_raw_memory_are_refused` |
