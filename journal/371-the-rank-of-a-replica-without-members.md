# 371: The rank of a replica without members overflowed

**How it showed.** The story `a_majority_comes_back_on_old_disks` panicked in a build with overflow checks, after [360](360-every-recover-retires-first.md) had changed its timing.

**Cause.** A poor candidate is ranked behind all other voters, which are the members less one. A replica that has applied no membership yet knows of none. It may not stand, so in a release build the wrong rank did no harm.

**Fix.** The subtraction saturates.

**Test.** That story, unchanged.

**Cost.** None.
