# 5205: A kill during a save of Hugging Face's Trainer left no checkpoint with rows (L112)

**Found by** the tester of outside libraries.

**How it showed.** With `save_total_limit=1`, no checkpoint could be resumed after SIGKILL.

**Cause.** The Trainer deletes old checkpoints before it calls `on_save`, in which our recipe saved the rows.

**Fix.** A subclass writes the whole checkpoint in a hidden folder, syncs it, names it, and only then deletes. See [5200](../decisions/5200-trainers-save-and-load-in-order.md).

**Test.** `test_a_crash_at_any_point_of_a_save_leaves_a_checkpoint` in `tests/pytorch/test_hugging_face_checkpoints.py`.
