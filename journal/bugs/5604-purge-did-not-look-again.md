# 5604: `purge` deleted the files of a shard that broke during its question (L126)

**Found by** the tester of the operator's tools.

**How it showed.** The shard lost its majority while `purge` waited for "yes". The command then deleted the only files with all five pushes, and exited with 0.

**Cause.** It carried out the plan that it had drawn before the question.

**Fix.** `Admin::purge` draws the plan again, and deletes only what is in both. A shard that breaks in the milliseconds between that look and the deletion had all its replicas when the operator gave the files up.

**Test.** `test_purge_spares_a_shard_that_has_broken_during_its_question`.
