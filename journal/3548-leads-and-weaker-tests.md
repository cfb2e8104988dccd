# 3548: Leads, and tests that got weaker

Six testers and the fixers left these. The leads come from reading, and have no test. Delete a line when it is settled.

## Leads that suspect a loss or a wrong answer

- `recover` undoes an alter that no answering node remembers. It revives dropped tables if a shard's best replica is older than 32 leaders of the catalog.
- A bound that only the catalog's log has is taken whole (`takeover.rs`), and may evict a rival line's rows. A reader may go back to a table that `recover` has set aside.
- A follower cannot tell that a copy is being trained if it was already trainable when `--overwrite` took it.
- A dropped table can be opened if the drop raised, or if a stopped shard returns cut off from the catalog.
- Two identical swaps at once count as one, at level 1 or after a lost answer. `os._exit(0)` and process pools hide a lost push.
- `grow_catalog` skips the check of zones, and a drain during a zone's reboot may crowd the others. An overdue checkpoint across a restore may hold neither table.
- A push over a link of under 4 KiB/s, or 128 KiB/s through a relay, does not keep its rows alive.
- In a process group, a custom optimizer that skips the gradient but still moves its parameters is pushed. `save` misses a replayed batch that only some shards have.
- A hung export of 0.3.0 that wakes beside a new run deletes its files. On Ray, a cluster takes in another job's node at the address of a machine that returned empty.
- At level 1, alters evict, `--drop-first` reserves no name, and `recover` can still prefer fewer pushes or skip a reused name's batches.

## Other leads

- A token without a prefix can hold back a shard's expiry by offers. Only the client checks a team's restore of tables without `max_rows`. A flood of `set_lr` may starve a restore.
- A token's holder who reads no answers fills a gateway's room. A node that cannot read its log's index exits when it starts.
- Memory has no single account yet: placement and loads have their own checks. A repair compares its partners' memory, and not their disks.
- Chunks of odd widths take up to a quarter more than they reserve, and many equal tables can cross a huge page together.
- Under repeated elections, rows of 4 s outlived 25 s of pushes. A retry on one rank repeats the collectives of `SyncBatchNorm` and `Join`.

## Tests that second readers found weaker than the cases that they replaced

- The flood of readers measures CPU, and not training. Its timed form, a step within three times the usual, failed twice in twelve runs, at a load of 150 on 32 cores. Whether the node or the machine was slow is not known.
- The doubling of an index is tested at a sixteenth of its case's size. The case needs 5 GB, and passed its three runs.
