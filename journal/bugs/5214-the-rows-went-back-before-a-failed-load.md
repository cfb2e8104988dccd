# 5214: The rows went back before a load that then failed

**Found by** the reviewer of the new `Checkpoints`.

**How it showed.** A rollback whose `extra` refused its state had already replaced the live rows. So had a resume of Lightning with another layer or optimizer.

**Cause.** The rows were restored first, and the objects were given their states afterwards.

**Fix.** The objects load first, and are put back if anything fails. See [5200](../decisions/5200-trainers-save-and-load-in-order.md).

**Test.** `test_a_roll_back_that_cannot_load_changes_nothing` in `tests/pytorch/test_torch_resumed_optimizers.py`. For Lightning, `test_a_checkpoint_that_does_not_fit_changes_nothing`.
