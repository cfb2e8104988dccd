# 5621: A Lightning trainer that had failed could still save layers and rows of different steps

**Found by** the second tester of the fixes to trainers.

**How it showed.** The checkpoint of a failed start was replaced if the program's own callback came before `CheckpointIO`, or if a `validate` came first. After a good `fit`, a failed restore let `save_checkpoint` pair the layers of step 3 with the rows of step 1.

**Cause.** Any run counted as having paired the layers with the rows, and nothing ever undid that. A failure was known only from our own callback.

**Fix.** Only a load or a `fit` pairs them. Taking the rows back undoes that until it has ended, and so does a failure of forked ranks. The trainer's own status tells of a failure.

**Test.** `tests/pytorch/test_lightning_failures.py`.
