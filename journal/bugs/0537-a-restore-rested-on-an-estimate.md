# 0537: A restore filled nodes, and was refused where it fitted

**How it showed.** A restore passed its check, filled the node, and had another worker's pushes refused. And a table that had taken 60% of a node was refused there after its drop.

**Cause.** One estimate decided, and a row's share of the index is anything from 19 to 40 bytes.

**Fix.** The check beforehand takes the least, so it refuses only what cannot fit. The nodes decide the rest (`replica/memory.rs`). Staged tables make no node full. One that is at its limit with them is *crowded*:
leaders refuse the restore's rows, and the catalog drops its tables, also if its process has died. A push that only they are in the way of makes the node crowded too, and waits for the drop.
The restore keeps little enough under way to leave others room, and looks at the nodes once more before it puts its tables in place.

**Cost.** Protocol 8: a crowded node sends a new kind of note. A restore that does not fit may learn so only near its end. Each takes 100 ms and a survey more, which waits for a node that hangs, and sends smaller
pushes to small nodes. A push can wait about a second for the drop, with those behind it, and is refused after 5 s if the catalog does not work.

**Test.** `test_a_restore_that_does_not_fit_has_no_push_refused`, `test_a_snapshot_fits_the_emptied_cluster_that_it_was_taken_of`, `test_a_snapshot_of_a_nearly_full_cluster_fits_it_once_it_is_emptied`,
`test_a_restore_that_outgrows_its_estimate_fails_and_others_go_on_adding_rows`, `test_a_restore_that_has_stopped_gives_its_memory_to_pushes`.
The planted `restore-fills-a-node` took the first check out, which now does no harm. It has staged tables make a node full instead.

**Seen on the way.** A first version said so in every status and announcement. With that byte more, `more_workers_than_sessions_are_all_served` served one worker of eight nothing in its 5 s, on one seed.
A note of its own costs nothing without a restore, and leaves that story as it was. On 60 further seeds, each for twice as long, workers took turns of 16 pushes, two or three in 20 s. One of 960 such spans had no turn, and that worker had had three in the span before. So the turns are uneven, but no seed starved a worker for good.

**Attacked.** Restores of a cluster that had been 85% full succeeded right after the drop, also with a node that was paused or down for the drop and came back meanwhile. Of 14 restores that raced with large pushes, each replaced both tables or neither, as it said, and no push was refused.
`restore-fills-a-node` and `restore-outlives-recover` are caught. Without the catalog, a crowded node held up all pushes: see [701](0701-a-restore-that-could-not-be-dropped.md).
