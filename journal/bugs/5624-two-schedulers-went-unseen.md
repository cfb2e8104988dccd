# 5624: `SequentialLR` and `ReduceLROnPlateau` went unseen outside `extra` (W108)

**Found by** the second tester of the fixes to trainers.

**How it showed.** With only the parts of a `SequentialLR` in `extra`, the rate after a resume jumped to 1.0 where 0.004 was due.

**Cause.** Schedulers were noted in `LRScheduler.__init__`, which these two never call.

**Fix.** Their own constructors are watched too.

**Test.** `test_a_scheduler_without_its_bases_init_must_be_in_extra_too`.
