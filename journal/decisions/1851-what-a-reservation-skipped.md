# 1851: What a reservation skipped

A review tried eviction, `alter`, clones and renames from real clients. No replica or follower diverged, with `max_rows` altered every second
among kills, wipes, snapshots and clones. The faults were in room and in loads.

| fault | now |
|---|---|
| Pushes to a bounded table skipped the disks' check with the memory's. One filled a disk of 200 MiB, and all pushes waited. | Creating or raising `max_rows` must fit the disks, and counts there whole. Restores and clones are not checked. |
| A new leader of the catalog took unheard nodes for empty. The new test of disks showed it, in three runs of nine. | It waits until it has heard them, or knows that they are down. |
| A leader without rows refused the `max_rows` that would relieve a full node. | Nodes announce the sizes of their 64 largest unbounded tables. |
| An import or `load` of `max_rows` rows lost 3 to 13% of them in silence. | Over 90% is refused, unless the rows come from such a table. An import reports evictions. |
| A clone with another optimizer lost ages and heats, and then evicted 536 of the 1,000 hottest rows. | It assigns whole rows. |
| A full node refused a large bounded push beside a few old rows of another table. | Only the other table's bytes count. |
| Lowering ten million rows to five held up a shard for 23 s. | It tidies once, and took 8 s. Each is one run on a busy machine. |

To refuse bounded pushes when disks run short would have been simpler. But a full table's new rows need no disk, and another table's growth would then stop its training.

## The three stories of expiry

Their old forms kept a row for six to fifteen lifetimes without a push, while the shard saved others. No rule can do that and bound lateness, so the change stands.
All three new forms fail when the wait for declined clients is set to zero. A further story holds a stuck client's row to both bounds, beside others' pushes.

A clone of a table with an expiry stops the age of all tables. One that was killed did so for 60 s, until its lease ran out.

## Counts of eight bytes

A full node of 256 MiB from 656121a, with half its room in counts, opened with all rows and counted 197 MiB for 133. A snapshot from when it was not yet full was refused.
The changelog now says how much memory to add.
