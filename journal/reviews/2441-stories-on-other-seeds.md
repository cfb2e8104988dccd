# 2441: Stories on other seeds

**Problem.** A story runs on four seeds. Some were known to fail on others, and two had failed at 08f7efce and then passed with no fix aimed at them. Level 2 shifted every run, and two more then failed. `EMBEDPS_SEED=N` now tells a story with any seed.

| story | failed | whose fault |
|---|---|---|
| the two of busy former members | seed 3 at 08f7efce; none of 40 in 0.3.0 | the simulator's |
| a choked leader is followed by the only sound node | 7 of the first 20 | the product's |
| a slowed node loses its shards | 14 of 40 in 0.3.0 | a limit of the product, which the story did not allow for |
| one relay cannot send, and the other loses answers | 2 of 240 in 0.3.0 | the story's |
| the two in which a node loses half its CPU | none of 40 in 0.3.0, and none of 20 at 08f7efce | not reproduced |

## Former members

A worker had the map of the former members' catalog, and found the present one only 26 s after the faults had ended. Its claim rightly halted that. But 140 ms earlier the simulator had fixed the list of groups that `recover` must name.
After a rollback, a catalog that halts during the survey now joins that list. With that change alone, both stories pass seed 3 at 08f7efce.

## The choked leader

[2191](../bugs/2191-a-slow-voter-beat-the-quick-one.md) has a slow voter hold its complaint back until a quick one has all its entries. That had two holes.

- The slow voter could complain first. It then took two more entries in the 21 ms before the other's complaint, and won the election. It now complains last, and so stops listening at once.
- Its wait of 2 s overlapped the second for which any complaint waits. Seed 2 still failed for that. One now follows the other.

With both, none of 40 seeds fails. The story is unchanged. A leader among two slow nodes may now go one second later.

## The slowed node

A node that is slowed 40 or 60 times is on the edge of keeping up. Of 48 such runs of 0.3.0, it lost its shards within a second in 31, later in 5, and kept them in 12, with slowest pushes of 60 to 133 ms. No push waited over 0.51 s.
In the one run that we traced, all pushes over 100 ms were sent within 80 ms of the slowing.

We first blamed the wider margin of [2194](../bugs/2194-four-stories-on-an-edge.md). But in this story the other nodes use no CPU time, so that rule never applies. Giving their packets a cost left 5 of 24 seeds failing.
A lower bar for all saturated leaders was not built, since [094](../decisions/0094-overload-is-not-slowness.md) measured what needless elections cost.

**The story is now looser.** A node that keeps its shards has 200 ms in the first second, may lose them later, and may keep up though it is slowed 60 times. In turn, one that has lost them may hold no push up for 400 ms, where it had a second. It passes 40 seeds of 40.
The old demand stays as an expected failure, under a line in the limits.

## The mute relay

A follower says that it cannot relay only once it has been asked to. In the seed that we traced, the worker first tried that one after the stall had ended, and lost one more pause of 4 s. The story assumes that this happens during the stall. We changed nothing.
