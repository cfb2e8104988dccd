# 5623: With gradient accumulation, a batch that was read ahead of a rollback counted twice (W112)

**Found by** the second tester of the fixes to trainers.

**How it showed.** A step of two or four batches from `prefetch` raised no error after a rollback.

**Cause.** The step asked only whether its last batch was stale.

**Fix.** The module remembers a stale batch for as long as it holds that batch's gradients.

**Test.** `test_a_stale_batch_is_refused_in_a_step_of_several`.
