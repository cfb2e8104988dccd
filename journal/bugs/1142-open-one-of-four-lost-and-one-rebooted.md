# 1142: Open: of four voters one loses its disk, and another reboots

**How it showed.** `--lasting` with seed 41001338, on 3e2e1b9: "a group does not reach its target". A shard of five had given up a node, which returned and took a copy. Its entries were held up on their way, so it was still a learner
2 s later, when the leader lost its disk and a third node rebooted. The shard refused for good, also after all faults had ended. Nothing was lost.

**Cause.** It is the known issue of a disk that is lost while a given-up node is rebuilt, with five replicas. Four voters need three. The rebooted one must hear every other voter, and a node that has lost its replica is no witness.
So two are left, who can neither elect a leader nor remove a voter.

**Not mended.** No fix was written. Two were considered:

- The rebooted replica could make do with two witnesses of three, since every majority of four includes one of them. But that one may have an old disk too, and the missing replica may only be mislaid. It would then return
  without knowing of the new life, and vouch for an old disk. `one_of_two_voters_that_was_only_mislaid_makes_no_old_majority_with_one_old_disk` tells that for three replicas. It would take a new argument for safety, to spare an outage that needs three faults.
- The learner could count. But it never confirmed an entry as a voter, and its promotion is in no log.

`embedps recover` ends the outage, and loses nothing. The simulator's check is as it was, so a rare seed of `--lasting` still fails in this way.

**Test.** `a_shard_of_five_serves_though_a_disk_is_lost_and_a_node_reboots_as_a_given_up_node_returns` is expected to fail. `recover_loses_nothing_if_one_of_four_voters_is_lost_and_another_reboots` passes.
