# 3331: A copy that had evicted rows showed no lag

**Found by** the tester who acted as a new user.

**How it showed.** After `--max-rows 1000` at the destination, the copy had 1,000 of 10,000 rows, and no lag. Lifting the bound and starting a new follower brought none back.

**Cause.** The lifetime was checked only when the copy was opened, and bookmarks did not depend on it.

**Fix.** The lag holds for one version of the copy. Once a copy's lifetime has ever been altered, its bookmarks do too.

**Test.** `test_rows_that_a_copy_has_evicted_are_copied_again`.

**Cost.** Each later change of such a copy's definition has all rows copied again.
