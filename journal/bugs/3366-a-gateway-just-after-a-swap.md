# 3366: Just after a swap, a gateway could serve the name's former table

**Found** by the reviewer, with a paused gateway. That case was already fixed: a gateway checks the names against the map of the replicas that sent the rows.

**What was left,** by reading. A rename waited for one replica of each shard. Another may lack the change and still serve for 200 ms.

**Fix.** A rename returns only when that time has passed. The gateway now checks the wire along with the name.

**Cost.** Each rename takes 200 ms longer. **Test:** `tests/test_gateway_swaps.py`.
