# 3304: A split hid a `recover` from clients

**Found by** the tester of splits. A client got no `PushesLost` when a new shard lost the pushes that its parent had saved. And after `recover` and then a split, an idle worker's next push ended in doubt.

**Cause.** A client's claims stayed with the parent. A child did not know that `recover` had ended the session, since its own history had none.

**Fix.** A client that has claims on a parent shows the child a mark in their place, until the child has saved a push for it. The child calls it lost if its lineage no longer begins in its first history.
The parent's own claims would not do, since a repeated push's may be later than the split.
A child's indexes go on from its parent's, and only `recover` makes them leap by 2^40. So a session's index alone tells whether `recover` has ended it.

**Cost.** None in formats. After `recover` from a child's first checkpoint, clients are warned even if their pushes are in it.

**Tests.** `tests/test_recover_beside_splits.py`.
