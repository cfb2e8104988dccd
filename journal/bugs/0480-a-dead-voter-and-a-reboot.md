# 0480: One node was dead, a second rebooted, and their shards refused

**How it showed.** One of three nodes died. Several grace periods later a second rebooted, and nothing served until `recover`.

**Cause.** A replica without a mark asks every other voter, and a dead voter stayed one until a successor had been built. Three nodes have none.

**Fix.** The leader removes a voter whose node the catalog has given up, and that it does not hear itself. It never lets the voters fall more than one short, so their majority stays one of the full count: two of two, or three of four.
No rule of recovery has changed. A pause of repairs keeps the voter. The rest must first save an entry by themselves: in a first version a leader proposed the removal though its other follower's disk hung, and the voter that returned could only commit its own removal.

**Cost.** A node that returns after the grace period is always copied anew, and counts for nothing until then. If a second fails in that time, the shard waits for the second, or for `recover` if that is gone for good. Before, the returned one made a majority at once, unless it had rebooted.
`--lasting` met that in seeds 186 and 243. Its minority is now one of the voters: the watch ends, and is counted, when such a removal has left a group with no sound majority. The run must still heal and lose nothing. And it wipes no disk while a group may have two voters, which in seed 986 needed `recover`.
The nemesis of the other runs never harms half of the voters. It now also counts a removal that is still in a log, which seed 3 met.

**Test.** `test_two_of_three_nodes_with_intact_disks_serve`, the stories in `given_up.rs`, the scenario `given-up-and-reboot`, and the planted bug `two-voters-short`. `--lasting` now reboots a node beside a minority that is given up.
What stays open is in [481](0481-a-reboot-before-the-dead-node-is-given-up.md).

**Attacked.** Two new stories broke it: a stale mark made a majority with the removed voter ([580](0580-a-stale-mark-and-a-removed-voter.md)), and a deaf leader removed a sound one ([581](0581-a-deaf-leader-removed-a-sound-voter.md)).
The two changes to `--lasting` are replaced ([583](0583-the-simulator-excused-too-much.md)). The nemesis's count of removals is right, since it deals only what must heal by itself; `--removals` deals the rest, and 3,000 of its seeds passed.
