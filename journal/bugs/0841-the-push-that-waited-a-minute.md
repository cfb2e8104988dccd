# 0841: Slow syncs repeat the push that got no answer for 60 s

**How it showed.** Once, in [083](../decisions/0083-offers-of-dead-workers.md). [091](../decisions/0091-silences.md) did not find the cause.

**Trial.** New clusters of three nodes and four shards, with one idle client. Two seconds after the start, every sync is made slower and all nodes are paused for 0.5 s. Then the client pushes.
Eight such clusters shared one core with four busy loops.

| added to each sync | the nodes go on | 564d07e | 1e819be |
|---|---|---|---|
| 0.5 s | together | no answer in 60 s in 1 of 23 | all 25 answered, within 12 s |
| 1 s | together | all 27 answered | all 21 answered |
| 0.5 s | one a second later | no answer in 3 of 3 | all 12 answered, within 11 s |
| 1 s | one a second later | no answer in 3 of 3 | all 7 answered, within 23 s |

With all 32 cores and no skew, none of 164 and 126 such pushes took over 5 s.

**Cause.** In the run of the first row, a leader lost two shards for being slow, and 45 terms then passed without a winner. That is [175](0175-elections-and-slow-disks.md).
It fits 083, whose machine was overloaded, and whose program did not yet log a shard without a leader. But nobody measured the syncs of that run, so this is a likely cause and no proof.

**Fix.** That of 175. Nothing more was changed.

**Test.** Those of 175. This trial was made by hand, with the switches of `tests/promises`.
