# 5207: A Trainer that resumed from an earlier step ruined a later checkpoint (L114)

**Found by** the tester of outside libraries.

**How it showed.** At the next save the Trainer replaced its own files, and `save` refused the folder with the old rows.

**Cause.** The two halves were written in place, by two owners.

**Fix.** The new checkpoint replaces the old one as a whole. If a crash comes between the two renames, the next `train` puts the old one back. See [5200](../decisions/5200-trainers-save-and-load-in-order.md).

**Test.** `test_a_job_goes_on_from_a_checkpoint_of_a_callback_and_replaces_the_later_ones` in `tests/pytorch/test_hugging_face_checkpoints.py`.
