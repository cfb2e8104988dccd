# 1550: A snapshot names its tables by their IDs

> **Partly superseded** by [4240](4240-a-shard-believes-only-its-own-log.md). Only an ID pairs two tables, and the operator spells out any other pair.

**Problem.** `recover --from` matched tables by name and definition. One that had been dropped and trained anew got the old table's rows on the
lost shards, and the command exited with 0 (1521).

| option | verdict |
|---|---|
| A new field in the manifest | Earlier releases take a manifest with an unknown field for damaged. |
| The IDs at the end of the manifest's `source`, which already names the cluster | Chosen. The format stays 1, and readers only compare that string or its start. |
| A table records the snapshot that it was restored from | It would change a type that logs and checkpoints store. Not built. |

The command loads a table unasked only if the cluster and the ID match. Any other needs `--same-table NAME`. It checks before it changes
anything, and again as it loads, since a table can be replaced while the operator reads the plan.

**Cost.** A restored table has a new ID, so it needs the option until the next snapshot.

**Test.** `test_a_table_that_was_trained_anew_gets_no_rows_of_the_old_one`.
