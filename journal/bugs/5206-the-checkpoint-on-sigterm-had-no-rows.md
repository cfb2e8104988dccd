# 5206: The Trainer's checkpoint on SIGTERM had no rows (L113)

**Found by** the tester of outside libraries.

**How it showed.** With `enable_jit_checkpoint`, a preemption replaced the only checkpoint with one that lacked rows.

**Cause.** That save calls `_save_checkpoint` directly, and no callback.

**Fix.** The subclass overrides that method. See [5200](../decisions/5200-trainers-save-and-load-in-order.md).

**Test.** `test_the_checkpoint_on_sigterm_has_rows` in `tests/pytorch/test_hugging_face_checkpoints.py`.
