# 0210: A follower with swapped addresses deleted trained rows

**How it showed.** A follower was started from the empty serving cluster to the training one, and idled. Then the right one was started. The first took the
half-filled copy for a new table of its source: up to 210,889 of a million trained rows were deleted, and over half lost their Adagrad state.

**Cause.** The direction was checked only at the start, for the tables of that moment. And the evidence, a table's first record in `_follow`, was written only after its copy had been created.

**Fix.** `Copy::resume` checks the direction each time, 200 ms after it has opened the original, and the follower exits if that fails. It saves a record that names the source before it creates a
copy, so whoever sees a copy can see whose it is. The check at the start therefore only judges copies, and creates none.

**Tests.** `test_a_follower_with_swapped_addresses_never_writes_to_the_source`, and the planted bug `copy-taken-for-original`.

**Cost.** One more pull whenever a table is taken up. A copy that cannot be created is now tried again and logged, where at the start it ended the follower.

**What no check can see.** If both clusters have the table and no follower has run yet, as after an `import`, nothing says which is the original. The one at `--to` is overwritten, as documented.

**Attacked.** A second reader went through the orders in which two followers can start, and found none that passes the check. It compares two clusters, so it did not see [a ring of three](0320-a-ring-of-followers.md), and does not see a follower
from a copy to a cluster that has taken its source's place.
