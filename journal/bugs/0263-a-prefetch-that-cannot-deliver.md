# 0263: A prefetch that could not deliver blocked its batch

**How it showed.** A prefetch timed out, and its lookup raised that error again after the outage. A child that was forked during the
pull waited for good.

**Cause.** A lookup asked the same future each time, in any process. [183](0183-a-push-in-the-background-was-dropped.md) made a module
forget it after an error, but each other module of the batch still raised it once.

**Fix.** A lookup passes over a prefetch that has already failed, or is of another process, and pulls by itself.

**Tests.** `test_a_lookup_works_again_when_the_outage_is_over`, `test_a_child_that_is_forked_in_a_prefetch_loop_can_look_up`,
`test_one_failed_prefetch_fails_one_lookup_however_many_modules_share_it`.

**Cost.** Nothing.

**Attacked.** A second reader went through a pull that fails before, during and after a lookup, ran the tests, and found nothing.
