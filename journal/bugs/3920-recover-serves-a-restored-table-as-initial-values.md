# 3920: `recover` served a restored or cloned table as initial values

**Found by** the tester of pairs of operations.

**How it showed.** In memory mode: a checkpoint, then a restore or a clone and a swap, a crash of all nodes, and `recover`. The plan spoke only of
pushes since the checkpoint, the command exited with 0, and every row was 0. `--from` ignored its snapshot, as no shard was closed.
In disk mode, a replica that had missed the restore takes the same path.

**Cause.** The restarted shard follows the catalog, so it drops the old table and creates the new one empty. The plan compared only counts of pushes.

**Fix.** The map records the version of the tables at which each staged table went in place (`protocol/src/loads.rs`). Replicas and checkpoints report
their version of the tables, and a replica counts its whole log. A source with a lower version lacks rows, so its shard stays closed until `--from` or `--empty`, and
the plan names the tables. That also covers a checkpoint from the middle of a load. `Table::version` could not serve as the mark, because each change
of the learning rate raises it, and would close shards that lack nothing. For a table from level 1 there is no record, and only a restore shows, by its origin.
Imports and `Table.load` are pushes to a table that is in place, so the plan was already true of them.

**Test.** `tests/test_recover_after_restore.py`.

**Cost.** The map and the reports of level 2 have a new field each. A shard that crashed after its last row was loaded, but before it heard that the table
was in place, is closed too, and `--empty` then loses nothing. The rows are still lost in such a crash: no checkpoint is written sooner.
