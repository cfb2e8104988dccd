# 0951: The catalog was handed to a very slow node again and again

**How it showed.** `embedps-sim --lasting --seed 31000422` failed with "a minority keeps a group electing". The catalog went from term 3 to 25 in 24 s.
Ten times its leader handed over to the preferred node, whose CPU was slowed. That one won, was not heard from in time, and lost the lead within 0.15 s. The shards went on serving.

**Cause.** Handovers that come to nothing are spaced 4, 16 and 32 s apart. But a voter forgot them at any append or heartbeat of the heir, even one of a term that was over.

**Fix.** They are forgotten only once the heir has led for 4 s in one term, and messages of past terms do not count.

**Cost.** A node that loses the lead within 4 s of getting it, as by a restart, gets it back later: after 32 s at most.
A node that stays this slow is still tried every 32 s, which costs the catalog two elections. Counting its CPU delay against it would not have helped here, where that was under half the election timeout.

**Test.** `the_catalog_is_not_handed_again_and_again_to_a_node_that_loses_it_at_once`, which saw 16 tries in 50 s before. It took the place of a replay of the seed.

**Attacked.** Its story fails with the fix switched off, also with its first workload, which it has again ([1196](../reviews/1196-three-stories-had-been-eased.md)). The scenarios `slow-syncs`, `hung-disk`, `gray-node` and `two-bad-of-five` held on real processes.
