# 3943: The simulator left a node on the old release, and then demanded a split

**Found by** seed 16 of `--splits`: "a healed cluster does not split". It is a bug of the simulator, not of the product.

**Cause.** Until the operator finalizes, a node may start with the old release. One was added that way, and no later fault restarted it. So `finalize` rightly did nothing, and the split was refused.

**Fix.** Before the last split, the operator restarts each node that still reports the old release. The faults, the patience and the demand are the same.

**Test.** That seed.
