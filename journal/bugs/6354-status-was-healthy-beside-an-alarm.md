# 6354: `status` called a cluster healthy beside an alarm of loss (K6)

**Found by** the review of the limits.

**How it showed.** Former members held pushes that the shard may have lacked, and `status` began with "healthy". `--check` exited with 0.

**Cause.** [5701](../decisions/5701-the-limits-of-recover-again.md) had left it so, because every `recover` that loses a push also sets files aside, and scripts would then press operators to purge.

**Fix.** The two cases can be told apart. Files from a history that `recover` has replaced show a loss that the operator has accepted, and hold nothing up. Any other replica that is set aside makes `well` false, and the first line says "MAY HAVE LOST PUSHES".
A damaged log does not, since the members halt if they lack its pushes.

**Tests.** `former_members_keep_pushes_that_are_older_than_the_present_ones_remember` has the new verdict, and `a_purge_ends_the_alarm_and_frees_the_disk` still has the old one after a `recover`.

**Cost.** A rolling upgrade that waits for `--check` stops at such an alarm. The shard still serves, since nobody can decide whether the files hold a lost push.
