# 3548: Leads, and tests that got weaker

Testers and fixers left these. The leads come from reading, and have no test. Delete a line when it is settled. [3860](3860-what-came-of-the-leads.md) has those that were.

## Leads that suspect a loss or a wrong answer

- `--drop-first` at level 1 may fail after the drop, with a full `max_rows` table.
- Two identical swaps at once count as one at level 1.
- For 200 ms after it hands over a range, a parent answers pulls, which `await_shards` may take for its child's word. `Whole::take_in` drops a chunk that fails its check, and the child still becomes ready.
- `restore` of a table object and `embedps.torch.load` fix their names before they wait for pushes, as snapshots did (bugs/4080).
- Until a rolled-back catalog is recovered, nothing blocks a forgotten name on a shard that serves from old disks (bugs/3980).
- A shard that is rolled back with the catalog can hear of a restore before `recover` runs, and then serve that table as initial values (bugs/3918).
- The map's `loads` are not merged between rival maps, and an old `restored_as` may claim a newer table's rows.
- `save` may accept a replay if two counters of batches happen to take turns as one (bugs/3822).
- In a process group, a custom optimizer that skips the gradient but adds noise to its parameters is pushed (bugs/3823).
- At level 1, alters evict, `--drop-first` reserves no name, and `recover` can still prefer fewer pushes or skip a reused name's batches.

## Other leads

- A hung export of 0.3.0 that wakes beside a new run deletes its files. On Ray, a cluster takes in another job's node at the address of a machine that returned empty.
- A token without a prefix can hold back a shard's expiry by offers. Only the client checks a team's restore of tables without `max_rows`. A flood of `set_lr` may starve a restore.
- A token's holder who reads no answers fills a gateway's room. A node that cannot read its log's index exits when it starts.
- Memory has no single account yet: placement and loads have their own checks. A repair compares its partners' memory, and not their disks.
- Chunks of odd widths take up to a quarter more than they reserve, and many equal tables can cross a huge page together.
- Under repeated elections, rows of 4 s outlived 25 s of pushes.
- With nodes stalled for 1.3 s at a load of 200, two tests of `test_reservations.py` each failed once. `reserve` waits by the clock for fresh figures, and a shrink may have taken over 90 s.
- `needs_drop` and `create_in_full_cluster` decide from surveys of different times (bugs/4092).
- At a load of 180, a cluster of 1,024 shards once did not form in two minutes, since its disk did not finish writes.
- Each child of a split inherits all sessions and writers, which the check of its room seems not to count. Ray's relative `data` may land in the cache of its `working_dir`.
- `recover` can plan from an invitation that then lapses, and wait for a dead node. After a rollback of the catalog, its first run once left out shards that then halted.
- With the catalog's leader cut off from the operator, a drain among four nodes was once refused. Raising `candidates` to 2^26 wrote 530 MiB.
- A node whose log is not read may hang when it exits with an error. A checkpoint that is put back is read only at a restart.
- After a split, the export of a full `max_rows` table is refused even by its own table. Columns that a clone adds to a trained Adam table take a first step of 2.5 times the rate.
- `tables drop` says "dropped" when it only frees a name, and `quota --remove` accepts a prefix that has no quota. `verify` takes 15 s to refuse a token. A missing `--from-token-file` is blamed on the variable.
  `Table.load` raises `AttributeError` for a list.
- An `alter` during a restore is undone without the warning. After `max_rows` was lowered to 1,000, `recover --from` left 1,160 rows.
- In memory mode with one replica, a crash seconds after `recover --from` closes the shard again. A very slow disk keeps `status` at DEGRADED.
- The judge's `upgrade-zones` scenarios fail on seed 740913, where a clone by release 0.3.0 hangs after `finalize`.

## Tests that second readers found weaker than the cases that they replaced

- The flood of readers measures CPU, and not training. Its timed form, a step within three times the usual, failed twice in twelve runs, at a load of 150 on 32 cores. Whether the node or the machine was slow is not known.
- The doubling of an index is tested at a sixteenth of its case's size. The case needs 5 GB, and passed its three runs.
- The timed cases of 500 expiring tables, and of shrinking six million rows, became tests that count work on less data. They bound neither a step's time nor lateness.
- The story of alterations that change nothing has no successor.
- The judge's upgrades no longer split before `recover --from`, and its bound on memory leaves out the program's own pages, about 20 MiB.
- The older tests of large deletions are lighter, since their IDs pack small.
- The unit test of a team's share now refuses a restore only for its new names, and no longer for further positions of present writers.
- No test checks that level 1 keeps a silent zone's votes. The case of three dead connections passed its last run, and may be fixed.
