# 0851: A drain gave up waiting for the maps

**How it showed.** By reading [734](0734-a-drain-ended-before-the-map-knew.md), and then with scripted nodes. If the catalog or a node had not learned of the last move within 10 s, `drain` warned, said that the node could be shut down, and exited with 0. That map could call the emptied node back.

**Cause.** The wait had an end, so that a drain would not hang. It also overlooked a drain that was called off meanwhile.

**Fix.** `drain` waits for as long as the newest map places something on the node, or another node answers with a map from before that. It says whom it waits for, and fails if the drain is called off.

**Cost.** A drain does not return while the catalog is down, or while a node that it reaches is cut off from the map. Ctrl-C ends only the wait.

**Test.** `crates/admin/tests/drain.rs`, of whose four tests three fail without the fix. The fourth shows that a node that is down holds nothing up.

**Attacked,** with real processes. Drains ended across `recover --force all`, three at once, and while tables were created without pause. One did not end beside an empty node: see [917](0917-drains-that-never-ended.md).
By reading, a node of another cluster gives no report, and a former member whose map cannot be brought up to date is named until it is stopped. The Ray integration never drains.

## Left open then: a node that was away

[916](0916-an-old-map-called-a-drained-node-back.md) has mended this.

A drain cannot wait for a node that is down, which may never return. If it does return, it has the old map. The emptied node then sees the same in these two histories:

1. It was drained and emptied, and waits for a new cluster's `init`. A node that missed the drain shows it a map that has a replica on it.
2. It has lost its disk, and so have the other seeds. A surviving node shows it the same map, and needs it in order to regrow.

It must join in the second, so it does in the first. Asking the catalog first would only narrow this, since in the second history there may be none, and it was not tried.
