# 0214: `embedps.torch.load` erased the pushes of other jobs

**How it showed.** Two jobs shared a cluster. One saved its model as the documents show, and later loaded it. The other's row went from -3 back to 0.

**Cause.** `save` took all tables of the cluster by default, and `load` restores all that a checkpoint has.

**Fix.** The default is the tables of the modules whose stand-ins are in any rank's `state_dict`, however deeply they are wrapped. If there are none, or only copies, it is those of the client's living modules.
With none of those either, `save` asks for `tables=`.

**Test.** `test_loading_a_model_leaves_the_tables_of_other_jobs_alone`, for four forms of a `state_dict`.

**Cost.** A job that trains further tables without PyTorch must now name them. A checkpoint that 0.2.0 wrote holds all tables, and does not say which were meant, for which see [321](0321-an-old-checkpoint-and-other-jobs.md).

**Attacked.** The same models each saved just their own tables, but for one: see [271](0271-a-rank-without-modules.md).
