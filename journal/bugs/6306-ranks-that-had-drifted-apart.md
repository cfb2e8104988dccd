# 6306: `resume` raised after a kill if ranks had drifted 512 steps apart

**Found by** the tester of the fixes to `Checkpoints`.

**How it showed.** A job with `offsets` did not restart by itself.

**Cause.** All ranks go on from the slowest one's step, and the fast rank's ring of offsets no longer had that step.

**Fix.** The ring need reach only that rank's own position. Before it, every shard has its samples, so it gets empty ranges where the ring has none.

**Test.** `test_ranks_may_drift_further_apart_than_the_offsets_reach`.

**Cost.** The fast rank's dense layers miss those samples, as they do after any crash that keeps the rows.
