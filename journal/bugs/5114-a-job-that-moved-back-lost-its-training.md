# 5114: A job that moved back to its first cluster abandoned the second's training

**Found by** the tester of the PyTorch connector (L105).

**How it showed.** It resumed at step 10 although checkpoint 20 existed, and left that for `keep` to delete first.

**Cause.** Stale rows looked like an operator's restore.

**Fix.** The mark names the run, and the run its cluster. Rows of an earlier stay go back to the last checkpoint.

**Tests.** `test_a_job_that_moves_back_to_its_first_cluster_keeps_what_it_saved_in_the_second`.
