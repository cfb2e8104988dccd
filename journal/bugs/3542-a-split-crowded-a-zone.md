# 3542: A split gave one zone a majority

**Found by** the second tester of the core.

**How it showed.** With zones a, a, b, b and c, and the node in c nearly full, both new shards had two replicas in a. Wiping that zone beside a dead third replica lost five acknowledged pushes.

**Cause.** The placement of children only preferred other zones, while moves had been made to require them.

**Fix.** A child may be no more crowded than its parent, or than the active nodes make unavoidable. Otherwise the split waits or is refused.

**Tests.** `test_a_split_gives_no_zone_a_majority`.

**Cost.** A split needs room in every zone.
