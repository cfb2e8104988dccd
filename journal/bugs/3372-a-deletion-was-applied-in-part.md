# 3372: A deletion that was in doubt was applied in part

**Found** by the tester of known limits. A client was closed during a deletion of 400,000 rows of one shard, and 365,000 were left.

**Cause.** Since [1441](../decisions/1441-what-a-full-node-takes.md), every large deletion went in pieces, so that a full node could take it. But most nodes are not full.

**Fix.** It goes whole, and the client's later pushes to that shard wait for the answer. Only if it is refused for room do its pieces take its place.

**Open until [3841](3841-a-huge-deletion-was-applied-in-part.md).** It goes in pieces on a full node that refuses it, and beyond half of the largest push. The error now says so if it ends in doubt.
To make that atomic too, replicas would have to hold all its IDs, which is the memory that they lack. Parts of the full size once drove the least nodes past their limit ([1043](1043-large-deletions-on-a-full-small-node.md)), hence the half.

**Cost.** Each large deletion stalls its client's pushes to that shard for one round trip, and is sent twice to a node without room.

**Tests.** `tests/test_large_deletions.py`, and `a_large_deletion_goes_whole_and_keeps_its_place_if_it_must_be_cut`.
