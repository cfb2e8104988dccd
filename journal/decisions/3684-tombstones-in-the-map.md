# 3684: Tombstones in the map

> **Partly superseded** by [4260](4260-catalogs-are-never-merged.md) for tables, which no longer rely on tombstones. Writers still do.

`recover` starts from whatever is left, and so brought back [forgotten writers](../bugs/3680-recover-undid-a-forget-writer.md), [drained nodes and dropped tables](../bugs/3681-recover-forgot-drains-and-drops.md).
In each case the removal left no trace outside the group that was lost. These were weighed, and only the last was built.

| Option | Verdict |
|---|---|
| `forget_writer` waits for a checkpoint of every shard. | It takes minutes, and does nothing for snapshots or old disks. |
| The catalog keeps the index of each shard's last forgetting. | One forgotten name would stop every writer after a `recover`. An index for each name and shard is too large. |
| A node announces the drain that its own map shows. | A node that was drained while it was down knows of none, and one that returns soon replaces that map. |
| A map remembers more leaders. | It only moves the bound, and every worker's map grows. |
| The map lists what was removed. | Chosen. Every node stores it, so it lasts as long as any disk does. |

A writer's tombstone needs a clock that shards, checkpoints and snapshots share. The version of the tables is one, so the tombstone raises that.
It is written after the shards have forgotten the name, so a state with that version has forgotten it too. An earlier state may have, and may even hold a new job's first batches.
So `recover` stops the writer instead of forgetting it, which could count those twice.
