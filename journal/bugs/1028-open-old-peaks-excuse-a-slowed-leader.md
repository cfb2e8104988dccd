# 1028: Open: old peaks excuse a slowed leader

Since fixed: see [3644](3644-old-delays-excused-a-slow-leader.md).

**How it showed.** In a variant of the story of [953](0953-a-slow-leader-kept-its-shard.md). Both followers' disks hang for 3 s while the leader's CPU is slowed forty times. The disks recover, and the leader stays. Pushes take up to 3 s.
Slowed further, or with more shards, it lost the lead after 1 to 14 s.

**Cause.** That of 953: the followers' peaks do not fade while a leader is held up. For a CPU or an uplink that rule is needed. An overloaded cluster looks the same, with one node held up and the others idle at its pace, and only their peaks say that they would do no better.

**Fix.** None. Three were weighed, and not built:

- Peaks that always fade would have an overloaded cluster elect every 30 s, as each node forgets why it was voted out.
- A leader that uses less CPU time than its followers could be left out. But they work at its pace, and so use little too.
- A follower could work out what it would get if it were saturated. With more threads than cores that comes out too high, and equal nodes would take turns again.

**Test.** `a_shard_leaves_a_slowed_leader_though_its_followers_were_once_slower` is expected to fail.
