# 5111: `resume` took back a table that another job trains

**Found by** the tester of the PyTorch connector (L102).

**How it showed.** A model read a table under `no_grad()`. After its restart, the owner's acknowledged push was gone.

**Cause.** Only a checkpoint noted which tables were merely read, and the first one is saved before any step.

**Fix.** A rank notes in the folder when it first trains a table, before the push. Without writers, `resume` spares every table that no run has trained, also if the job died before its first step. With writers it raises, since its positions are in that table.

**Tests.** `test_a_resume_spares_a_table_that_the_job_has_not_trained`.
