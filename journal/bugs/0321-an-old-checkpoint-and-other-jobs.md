# 0321: `load` of a checkpoint of 0.2.0 erased other jobs' pushes

**How it showed.** As in [214](0214-load-took-back-other-jobs-tables.md), with a checkpoint from before that fix. Another job's row went from -1 back to 0.

**Cause.** Such a checkpoint holds all tables of the cluster, and does not say which were meant.

**Fix.** New checkpoints say that they mean all theirs, by the name of their dense folder. From an old one, `load` restores the tables that `save` would now choose, and those that the cluster lacks, which erases nothing. A warning names the rest.

**Test.** `test_a_checkpoint_of_0_2_0_takes_back_no_table_of_another_job`.

**Cost.** A job with further tables of its own must follow the warning, and call `client.restore` too, even if it had named them with `tables=`.

**Attacked.** A second reader loaded a checkpoint that 0.2.0 had really written. The model's table went back, the two others stayed, and the warning named them.
