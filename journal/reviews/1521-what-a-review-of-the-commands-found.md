# 1521: What a review of the commands found

## `recover --from` brought forgotten writers back

A writer was at batch 5 in the snapshot, and was then forgotten. The loaded shard got that position back, and the others had none. So the next
job of that name resumed at 0, and nothing stopped it, though that shard skips every batch below 5.

The command now compares the snapshot with the shards that serve (`admin/rewound.rs`). Where none has kept a position, the loaded shard gets
an unknown one, which stops the writer until it is forgotten again. Leaving the position out would be kinder, but wrong after a restore of an
earlier snapshot: a replay would then count twice.

A name that is used anew and has passed its old position cannot be noticed. The loaded shard then lacks its early batches even after a replay, but
those are pushes since the snapshot, which the plan gives up.

A table that was dropped and trained anew cannot be told from one that was dropped and restored, so it gets the snapshot's rows. That needs tables to
record the snapshot that they come from, which was not built.

## A follower took an empty table that was about to be trained

Entry 1352 left this open. Emptiness alone says little, since a job creates its tables before it pushes. `SGD(lr=0)` alone says little too. A table
without a record now needs both.

## FTRL's zeros

A weight of zero was never refitted. After an import from a table with `l1=3` into one with `l1=0.1`, a gradient of 1e-6 moved 128 of 240 weights
from zero, by up to 0.2. Such a `z` is now cut to `l1`.

## What held

Tickets that were run twice, at once, and across a failover, a restart, `recover`, a restore and a drop. IDs that repeat within a file. FTRL against a
reference, with `l1`, decay, float16 and new rates. `--from` with five replicas, expiry, tables that change meanwhile, and a follower at either end.
