# 2131: Altering a lifetime without a pause

**Problem.** A change of lifetime rewrote every row's mark, which took 2 s for ten million rows. Halving `max_rows` [took 8 s](1851-what-a-reservation-skipped.md). The guarantees said that `alter` holds up no push.

**What shows in no result is left undone, or done later.** New columns start as untouched zeros, with ages counted from the change. Pools take over clocks and counts from the
old ones, or an upper bound from the index's segments, which the first look at a pool corrects. Heats that come from ages, the bound on crowds and the memory of a
dropped table are *chores*, of which each replica does one slice at a tick.

**Evictions show, so they go through the log.**

| option | verdict |
|---|---|
| Trim each pool when a push first touches it | The first step touches them all. |
| Take the new pools at once, and trim them entry by entry | Ten million rows would lie in one pool of five, and so in one piece. Until its turn a pool would grow without bound. |
| Trim first, and change the definition afterwards | All other changes of tables would wait, and the pools would fill up again. |
| **Hold the table at its size, and lower that in rounds of at most a half** | Chosen. It is bounded throughout, so no push is refused, and a copy starts over only once a round. |

The leader logs the hold right before the new definition, and only for a table of over 8 MiB in its shard. So small tables shrink at once, as before. A split waits, since its child knows only definitions.
Memory is reserved by the definition. So a table can take a sixteenth more than it had, unreserved, until the round reaches it.

**Wrong guesses.** Steps took 23 ms at p99 on a busy machine, and I suspected the choice of cold rows. But tidying went through a whole segment for every eight deletions, a rate that its comment gave for segments of some hundred rows.
It is now one for 48, for deletions and expiry too.
Heats that came from ages differed by so little that merging two pools, whose clocks run at random speeds, evicted warm rows. A second is now worth a few new rows. The order across merged pools is still only as fine as that noise.
Pools that were counted from the index were at first not looked at when they were over their size. 46 of 150 seeds of `--alterations` showed that as replicas that differed.

**Other long jobs.** Releasing a cut now frees only bits, and the spool's thread deletes the file. An index splits one segment at a time, and a slab moves at most 4 MiB.
A sweep is one of at most 32 parts of a second, and a pass must take a sixteenth of the lifetime. So it does grow with the table when `expire_after` is short: ten million rows that live a minute make parts of 100,000. That stays.
A reset still frees all rows at once, but its replica is not serving.

**Figures.** `cargo run --release -p embedps-table --example long_jobs`, with ten million rows of 64 floats, three runs on a quiet AMD EPYC. No pushes ran, so the first touches of a new column are not in them.

| job | longest, ms |
|---|---|
| any change of lifetime | 0.4, 0.4, 0.8 |
| a chore, also of a dropped table | 1.2, 1.6, 1.3 |
| one of the 1,222 steps that halve the table | 8.9, 8.5, 7.2 |
| all those steps together | 3,969, 4,223, 3,893 |
