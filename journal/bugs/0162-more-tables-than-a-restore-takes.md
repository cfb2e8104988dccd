# 0162: A cluster got more tables than a restore accepts

**How it showed.** Sixteen threads created tables until that was refused, and got up to 4,102. The snapshot succeeded, and an empty cluster
refused it for having more than 4,096.

**The cause.** The limit was checked against the node's map when a request arrived, without the creations that were under way.

**The fix.** It is checked as the entry is applied ([161](0161-tables-that-do-not-fit.md)), and the tables of a restore that is under way count
too. A restore is refused only if it would leave more than 4,096 tables, and more than either the snapshot or the cluster has. So the
snapshot of a cluster of 0.2.0 that has too many goes into an empty cluster, or back into its own. One with 4,150 tables was tried.

**Tests.** `test_a_cluster_at_its_most_tables_can_be_restored`, and `test_a_restore_may_bring_more_tables_than_can_be_created`.

**Cost.** None beyond that of 161.
