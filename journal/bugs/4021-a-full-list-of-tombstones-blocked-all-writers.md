# 4021: After 16,384 forgotten names, `recover` blocked all writers

**Found by** the tester of the fix of 3980, which caused it.

**How it showed.** The list of tombstones was full, and the catalog went back past one more `forget_writer`. After `recover`, a writer that had never been forgotten could not resume.

**Cause.** That call made the oldest tombstone give way, which raised `unlisted_through`. `recover` took any rise for names that the rolled-back catalog lacks, and postdated it, which blocks every name. The merge of a rival map's tombstones made the same mistake.

**Fix.** Both ask `has_unlisted_news_for` (`protocol/src/tombstones.rs`). The rise is no news if both maps list most of the later names at the same versions, since their lines then parted after it.

Two simpler rules were rejected, as they let a forgotten name skip batches again.
- Comparing with the rolled-back map's newest tombstone: that catalog uses the lost versions again, so one `forget_writer` of its own can hide a lost one that has given way.
- Asking for one shared tombstone: a script that is run again after the rollback can give the same name the same version.

**Test.** `a_full_list_of_tombstones_stops_only_the_writer_that_a_rolled_back_catalog_lacks`, and `test_a_writer_that_was_never_forgotten_resumes_though_the_tombstones_are_full`.
`all_writers_stop_if_a_tombstone_that_a_rolled_back_catalog_lacks_has_given_way` is the case against the simpler rules.

**What remains.** A team's writers are all blocked if the catalog lost half of its full list or more, which is 8,192 names for a single team.
The rule is evidence, and no proof. It errs if the catalog loses more than a whole list, and then forgets over half a list of those names again, each at its former version, before it halts.
