# 0443: A leader took parts that were too large for its follower

**How it showed.** A leader with 4 GiB saved parts of 110 MB, and its follower of 256 MiB took 340.

**Cause.** A part's size was checked only by the node that read it.

**Fix.** The leader also checks it against the limit that the map has for each voter that is not dead, and refuses it as too large.

**Cost.** One small node lowers the largest part for its shards.

**Test.** `test_a_small_node_keeps_its_limit_whatever_its_leader_accepts`.

**Attacked.** By reading, and by running its tests again, which are as strict as they were. Nothing came of it.
