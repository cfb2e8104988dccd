# 4783: A rebuild of 4,096 small tables, and `stats` of 300

Both were still slow. The figures are single runs of three nodes with 12 shards, 4,096 tables and 200,000 rows in all, on a machine that was busy with builds. The first is a release build, and the second the checked one.

| | Before | After |
|---|--:|--:|
| a rebuild from an empty disk | 25.1 s | 5.7 s |
| the rebuilt node's CPU | 11.0 s | 2.5 s |
| `table.stats()` of 300 tables, one after another | 11.5 s | 7.1 s |

## The rebuild

We expected the parcels to be the cost, since each table takes one. But the sources used under 3 s of CPU, and the time went into the checkpoint that ends each copy. Each table has a frame there, and each frame was one direct write.
With more than 16 drafts at once, each also cost an open and a sync.

Small frames now wait in memory, without their padding, and up to 256 go out in one write. All drafts share 4 MiB for that. The file's bytes are the same as before, so no level is involved.
Several tables in one piece would also save the 4 KiB that each takes on the disk, but that needs a new format for checkpoints and copies.

## `stats`

A call asked the catalog which table has the name, and then each shard for a barrier. Each of those takes a round among replicas, which waits for a turn of 15 ms. They now run at once, and the shards are asked again only if the table was replaced.
What is left is that one turn for each call, so calls from several threads overlap.
