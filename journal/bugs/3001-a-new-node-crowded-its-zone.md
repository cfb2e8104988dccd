# 3001: A new node crowded its zone

**Found by** the tester of the operator's tools.

**How it showed.** One node was added to a full cluster of three zones, and shards settled with two replicas in its zone.

**Cause.** A full or drained node gave replicas to the best node with room, however bad that was.

**Fix.** `may_join`, which every search asks, refuses a node that crowds a zone more than the active nodes require, unless the group lacks a replica.

**Cost.** A cluster stays full until every zone has room. A drain that fits only by crowding a zone is refused.

**Test.** `neither_a_full_node_nor_a_drained_one_crowds_a_zone`.
