# 0437: Two choked nodes took turns, since the quick one got its entries last

**How it showed.** `of_two_nodes_with_narrow_uplinks_neither_keeps_a_shard` and `two_choked_nodes_of_three_do_not_pass_the_lead_to_and_fro` failed with some seeds, once the longer `init` had changed every run.

**Cause.** Frames left in the order of the nodes' names. Behind a narrow uplink the last node was mostly one append behind. When the leader was voted out, it lost to the other choked node, and so on in turn.

**Fix.** A node that is slow sends to its quick peers first.

**Cost.** None known. It makes the quick node likely to win, not certain.

**Test.** Those stories, unchanged.

**Attacked.** By reading only. The sort is stable and goes by node, so each node's frames keep their order. Nothing was found.
