# 3060: A drop hit a renamed table

**Found by** the testers of tables and of clients. A drop beside a swap or a rename deleted a table that had another name by then. So did `restore --drop-first`, and two renames of one name both succeeded.

**Cause.** The request named only an ID, and an ignored rename was repeated whatever the table was called by then.

**Fix.** `TableEdit::Drop` carries the version, which the catalog checks. An ignored drop or rename looks at the name again. A catalog of level 1 cannot check this, so the race stays until an upgrade is finalized, and for older workers.

**Test.** `test_a_delayed_drop_spares_a_table_that_was_renamed` in `tests/test_table_races.py`.

**A bug of this fix.** `restore --drop-first` took the names from the catalog's staged tables, which a full node may have had given up, and then dropped nothing. `test_a_full_cluster_goes_back_to_a_snapshot` failed once that way, by its log. It now goes by its own list.
