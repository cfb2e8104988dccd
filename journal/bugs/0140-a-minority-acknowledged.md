# 0140: After `recover`, a minority acknowledged

**How it showed.** After `recover` one replica of three, or one or two of five, acknowledged pushes, new tables and restores. When
that disk was lost, or in memory mode that process, they were gone. Three voters of five acknowledged with two.

**Cause.** The leader counted a majority of its present voters. The simulator excused it, by lowering its own count at each `recover`.

**Fix.** An answer that says that something is saved needs a majority of `--replicas` too (`Proposal::saves`). While there are fewer
voters, the leader declines with `TooFewReplicas`, and rows do not age. Reads through the log go on, and so do changes to a node's state
and to the repairs: they hold no data, and a group may need them to regrow. Three voters of five also
decline while one of them is missed ([311](0311-two-of-three-voters-answered-nothing.md)). Elections and commits are as they were. The brake on a sole voter is gone.

That brought a second bug. A push learns that `recover` has ended its session only after the wait, perhaps from a new replica that
knows the history to be a second old, and so it ended in doubt. The decline now carries the history's age, and the client keeps it. Letting the
sole voter end the session would be simpler, and wrong: a second `recover` may start from a replica that applied the push.

**Tests.** `tests/test_regrowth.py`, and the stories `two_of_three_voters_of_five_acknowledge_no_push_and_change_no_table`,
`pushes_that_wait_for_a_second_replica_are_not_left_in_doubt` and `a_row_outlives_the_wait_for_a_second_replica`. The referee now holds every
acknowledgement to the full count. It counts a node that has the push in a finished checkpoint, as a new voter does.

These stories assumed the bug, and were changed:

- `a_sole_voter_gets_over_a_crash_by_itself_and_over_a_reboot_by_recover`, `two_voters_of_five_get_over_a_crash_by_themselves_and_over_a_reboot_by_recover`
  and `regrow_on` waited for a saved push from too few voters. They require a served pull and no saved push there, and a saved one after the growth.
- `an_old_disk_below_its_floor_does_not_vouch_for_another_among_three_voters_of_five` waits for the two to commit a push, since they acknowledge none.
- `a_sole_voter_holds_pushes_back_until_it_has_company` requires that none is saved before.
- `rebooted_disks_from_a_forgotten_recover_do_no_harm` needs workers with claims from the forgotten history, which halt the next one. Two voters
  give none any more, so the shard rightly served. That history now grows to three voters, and the third is wiped.
- `two_stale_marks_of_five_from_just_before_the_fourth_voter_elect_nobody` took for granted that the catalog gets its fourth voter no later than the shard.
  In about one seed of fifty it does not, two of its three voters reboot together, and it rightly refuses. The story then runs `recover` for it.

**Cost.** After `recover`, pushes wait for the first copy, or the first two of five: about 2 s for 0.5 GB, and at least 25 s for each 10 GB that a node
receives. They wait for a machine if too few are left. Three voters of five save nothing while one is down. One new decline, and one changed answer.

**Attacked.** A second reader took the third of three voters of five away, by a crash and by a hung disk, and added a fourth. The two that were left answered
nothing at all ([311](0311-two-of-three-voters-answered-nothing.md)). The changed stories are as strict as the old ones, and the two about old disks among three
voters still fail with their bugs put back. The referee must count checkpoints, since a new voter that confirms a repeat has the push nowhere else.
