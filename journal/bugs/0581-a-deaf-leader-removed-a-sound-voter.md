# 0581: A leader that could not hear a sound voter removed it

**How it showed.** The link from one node to the catalog's leader was cut. That leader gave the node up, and removed it from the groups that it led, though the third voter heard it all along.
Then the leader died. Only one node had ever been at fault, and the shard needed `recover`.

**Cause.** The leader went by its own hearing alone.

**Fix.** Each status says which voters its sender hears. One that any voter hears is not removed without a successor.

**Cost.** One byte in a status.

**Test.** `a_voter_that_is_given_up_stays_while_another_voter_hears_it`. `--lasting` now also fails if a group ends without a sound majority, unless a sound node was really away: see [583](0583-the-simulator-excused-too-much.md).

**Attacked.** By reading, and by the new seeds of [580](0580-a-stale-mark-and-a-removed-voter.md). It held. The word of a voter that is away does not count, but then two nodes are at fault.
