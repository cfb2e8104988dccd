# 5129: A table whose gradients had all been zero made `roll_back` refuse

**Found by** the tester of the PyTorch connector (H133).

**How it showed.** With a zero layer behind a feature, step 1's checkpoint was refused since "another job may be training".

**Cause.** The checkpoint had noted the table as only read.

**Fix.** The record says which tables any run has trained, and that outranks a checkpoint's note.

**Tests.** `test_a_checkpoint_from_before_a_tables_first_gradient_can_be_restored`.
