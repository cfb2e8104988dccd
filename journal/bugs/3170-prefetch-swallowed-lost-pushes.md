# 3170: Prefetch swallowed lost pushes

**Found by.** The tester of the PyTorch layer.

**How it showed.** A job that had made `PushesLost` an error never got it.

**Cause.** The pull in the background failed with it, and any failed pull was discarded.

**Fix.** The lookup raises it, once. A push in the background that meets it is still sent, and a later call raises it.

**Cost.** None.

**Test.** `test_a_loss_that_a_pull_in_the_background_finds_is_raised`.
