# 5404: `follow --overwrite` deleted a trained copy at its next start

**Found by** the tester of defaults (L118).

**How it showed.** After the documented failover, the supervisor restarted the follower, and all 500 new rows went.

**Cause.** The option counted at every start. Also, a table that was taken over kept its learning rate, so it could be trained with no change that a follower could see.

**Fix.** The name alone counts only while no follower has written under it, and after that the table's version must be given. The follower sets a rate of `f32::MIN_POSITIVE`, at which leaders refuse gradients, so training needs a `set_lr`. A rate of 0 was the first idea: FTRL forbids it, and a job that failed over would have trained nothing in silence.

**Tests.** `test_no_command_that_took_a_table_over_does_so_again_once_it_is_trained`.
