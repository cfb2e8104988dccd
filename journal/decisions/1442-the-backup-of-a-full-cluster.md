# 1442: The backup of a full cluster fits back in

> **Partly superseded** by [2130](2130-old-rows-go-to-the-disk.md). A snapshot's old rows now go to the disk.

**Problem.** The snapshot of a full cluster failed though no row changed. Its export did not fit the same cluster once the table was dropped, and the import failed near its end.

**Causes.** A snapshot had only the memory that the rows' limit left, and even its list of tables was more than nothing.
And the pushes that fill a node take it past that limit, by up to a quarter of its slack, since they are under way together. An import stopped at the limit.

**Choice.**
- A snapshot of a full node may put old rows into the slack, up to a sixth of the rows' limit. It still gives way when the process runs short.
- An import's assignments carry a mark, and may take rows a third of the slack past their limit. So may a restore that replaces no table. One that does must still fit under the limit, as its user can drop the old tables first.
- An import first asks whether its rows can fit, as a restore does, and has as few rows under way.

**Options.**

| option | why not |
|---|---|
| Stop pushes exactly at the limit | A push gets at most half of what is free, so ever smaller ones would be refused well before it, and an import could not reach the same size either. |
| Let every assignment go further | A cluster that `load` or `follow` has filled would have the same problem at the new limit. |
| Import through a restore's staged tables | An import also goes into tables that are being trained, and in several parts at once. |

**What stays.** The check counts the least that a row can take, which is up to 21 bytes too little, and takes the table's rows to be among those imported. So an import that misses narrowly, or adds new IDs to a large table, still fails on the way.
A node whose process is full before its rows are has no room for old rows, and its backup may not fit back.

**Tests.** `test_the_snapshot_and_the_export_of_a_full_cluster_fit_back_in` and `test_an_import_that_cannot_fit_is_refused_before_it_begins`.
