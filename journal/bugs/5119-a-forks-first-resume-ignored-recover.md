# 5119: A fork's first `resume` ignored a `recover`

**Found by** the tester who reproduced the known issues (W103).

**How it showed.** Of 400 samples, 66 were missing and 40 counted twice.

**Cause.** An unused fork was taken to be whole without a look.

**Fix.** `fork` marks its tables once they are complete. If any shard lacks the mark, the rows go back to the fork's checkpoint, unless that would undo the experiment's new rates, in which case it raises.

**Tests.** `test_the_first_resume_of_a_fork_notices_that_shards_were_lost`.
