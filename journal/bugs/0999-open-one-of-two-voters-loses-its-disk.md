# 0999: Open: one of two voters loses its disk

**How it showed.** In the [check](../reviews/0620-the-second-checks.md) of 82c120a, `moves-wide` broke P12, P16 and P21. Three nodes were paused for 4.4 s, with a grace period of 2 s, and five shards removed a voter.
It returned and began a new copy. Under a second later one of the two voters got a disk from before it had those replicas. The shards refused until the end, and `status` named `recover`, which the scenario does not run. No wrong answer was seen.

**Cause.** It is the cost of [480](0480-a-dead-voter-and-a-reboot.md): the removed voter no longer counts, so one more fault takes half of the voters. Only one disk was ever harmed, so it breaks the promise all the same.

**Tried.** A is the removed node, B has lost its replica, and C is left. Two voters commit nothing without C, so it has every push. It went on as a sole voter, in a new term, once

- B's node had said that it has no such replica,
- a voter had answered C since it entered its group, so that its own mark was no stale one, and
- no change of voters was in its log.

It removed B, and the group grew again as after `recover`. The marked story passed, and so did 500 seeds of `--removals`, where the rule applied only twice. It was taken out again, because this history loses pushes:

1. A is paused, and removed. C's disk is copied.
2. B's node starts and has no replica, but its disk has lost nothing: a read fails, or its volume is not mounted. It says so, and is switched off.
3. C goes on, and rebuilds A. The two acknowledge pushes.
4. A is cut off. B starts with its disk in order, and C reboots on the copy.

B vouches for C, and they elect a leader without those pushes. With the failed read, that was 281 pushes, and a client's claim then halted the shard. With the empty folder it was 306, and the catalog committed two entries at one index.
Only C's disk ever lost a write of a replica. Without the rule the shard refuses in step 3, and loses nothing.

**Why it is open.** No care on the part of A and C helps.

- In step 3 they cannot tell a volume that is not mounted from the lost disk of this bug. So whatever lets the two serve here lets them serve there, also if A keeps its replica and its vote.
- In step 4, B and C cannot tell it from the case of 480, where A is dead and they have only rebooted. Their disks, memories and messages are the same, and there they must serve.

A new message could tell a failed read from a lost disk, but not an empty folder. One may count that folder as a second harmed disk, and so as outside the promise. Still, a refusal would have become a loss.

So one of the two outages stays, unless pushes may be lost, and that of 480 is the likelier. Removing fewer voters does not help either: it must be done before the reboot, when a dead node looks like a paused one. A later removal is only a longer `--grace`.

**What is left to try.** B's node could get a whole new replica before anything is committed. Its former disk would then lack acknowledged pushes, so step 4 would take two old disks of three, which is outside the fault model.
But that replica must be copied and must vote with no committed entry naming it. That needs a new protocol, and was not built. The shard would still refuse if C restarts meanwhile, or has a change of voters in its log.

**Test.** `a_shard_serves_though_a_disk_is_lost_as_a_given_up_node_returns` is expected to fail. `recover_loses_nothing_if_a_disk_is_lost_as_a_given_up_node_returns` shows the way out.
`one_of_two_voters_that_was_only_mislaid_makes_no_old_majority_with_one_old_disk` is the history above, in both forms. It passes, and each form fails with the rule that was tried.
