# 0088: A restore loads hidden tables, and swaps them in the catalog

**Problem.** Going back meant drop and import. A reader got errors, and then untrained rows with no error.

**Options.** Loading a second generation of rows under the same table ID, and switching each shard by an entry of its own,
keeps handles valid. But a pull over several shards could mix the two, every push would need the generation, and so would
checkpoints, copies and followers. A table's ID already is such a generation.

**Choice.** A restore stages tables with new IDs, fills them by ordinary assignments, and puts them in place with one change of the
map. Shards have no logic for it: an old push is one to a dropped table, writers' positions go with their table's ID, and claims see only
a log that goes on. It returns once every shard has acknowledged an entry after that change, and 200 ms more have passed, so no replica still serves the old rows.
The catalog's leader drops the staged tables of a restore that falls silent. The price is memory for both sets of tables.

**Open tables.** Pulls move to the restored table by themselves, so that serving goes on. Pushes do not. A worker that knows nothing
of the restore is still on the bad day's data, so it gets an error until it opens the table again. Tables that the snapshot lacks are not dropped,
since in a shared cluster they are somebody else's.

**Positions.** Where shards disagree on a writer, each gets its own position back, which is right only under the same division of IDs. That
is the same cluster, and not just the same number of shards, because the hash is seeded.

**Wrong guesses.** `resume` on a replaced table first answered 0, since its positions had gone with it. It now opens the table again.
A restore that did not fit first ran into the memory limit, where it had everybody's pushes refused. It now looks before it begins.

PyTorch's files have no checksums, and it overwrites an earlier checkpoint in place. So the dense half has a folder with a random name, which the
manifests record, and checksums of ours.
