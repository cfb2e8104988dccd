# 0271: A rank without modules brought other jobs' tables into a checkpoint

**How it showed.** Two ranks were the stages of a pipeline, and only the first had embeddings. Both also had a module for another job's table, outside their `state_dict`. `load` erased a push to that table.

**Cause.** The fix of [214](0214-load-took-back-other-jobs-tables.md) fell back on all of the client's modules in each rank by itself.

**Fix.** It does so only if no rank has a stand-in, or in a rank that has copies of some.

**Test.** `test_a_rank_without_modules_adds_no_tables_to_those_of_the_others`.

**Cost.** One more exchange among the ranks in each save.

**Attacked.** A second reader checked that all ranks make the same exchanges whichever branch they take, and ran the test. For older checkpoints, see [321](0321-an-old-checkpoint-and-other-jobs.md).
