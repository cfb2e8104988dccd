# 0371: The rank of a replica without members overflowed

**How it showed.** The story `a_majority_comes_back_on_old_disks` panicked in a build with overflow checks, after [360](../decisions/0360-every-recover-retires-first.md) had changed its timing.

**Cause.** A poor candidate is ranked behind all other voters, which are the members less one. A replica that has applied no membership yet knows of none. It may not stand, so in a release build the wrong rank did no harm.

**Fix.** The subtraction saturates.

**Test.** That story, unchanged.

**Cost.** None.

**Attacked.** A second reader went through the crate's other subtractions from a count of members, by reading. The one in `end_at_promotion` follows a check that the list is not empty, a majority of no voters is 1, and
a replica without members cannot enter its group, so its rank is never used. Nothing was found. The story shows the bug only in a build with overflow checks, and only while its timing lasts.
