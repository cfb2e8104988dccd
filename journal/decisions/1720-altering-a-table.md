# 1720: Altering a table under training

> **Partly superseded** by [4281](4281-which-settings-were-altered.md). A definition now remembers each setting that was altered.

**Problem.** Only the learning rate could change. To add an expiry, a team had to stop, export and import, and every worker whose code
still had the old definition then failed with `TableConflict`.

**The wire.** A section's values were read by the table's wire, so a push that was packed before a change and applied after it would be
misread. The width does not tell: at `dim=1`, float32 and bfloat16 both take one word.

| option | verdict |
|---|---|
| Refuse old-wire pushes, and have the client pack them again | It keeps only the packed bytes, and a refusal uses up the sequence number. |
| Name the table's version in each request | Shards would keep old definitions for as long as a retry can come. |
| Name the wire in each section | Chosen. It takes two spare bits of the header. Old logs have 0 there, which means the table's. |

So servers take any wire, and the table's is only what clients should use. My first client took the whole later `Table` from its map.
That includes its version, so after any other client's `set_lr`, each request would have waited for its shard to hear of it. It now takes the wire alone.

**Workers that restart.** A list of earlier definitions is exact, but needs a bound, and whichever it forgets breaks some job. To compare
nothing that can be altered would hide a typing error in tables that never were. A definition instead has three flags for what has ever been altered, and is not compared there.
They lie in `TableSpec`, so snapshots and exports carry them unchanged.

**Restores.** A restore brings back its snapshot's definition, or it could not undo a mistaken `expire_after=1`. But a job that restores at
each start would silently lose a `max_rows` that an operator added. So it warns.

**A wrong guess.** `set_lr` treated any change that came first as a later rate, and returned. Beside an `alter` of the lifetime, the rate
would have been dropped in silence. It now tries again unless the rate itself has changed.

**A full cluster** is when `max_rows` is wanted most, but the check for room wanted the whole capacity free. The table's present bytes now
count towards it. The catalog's leader estimates them from its own replicas, or [from other nodes'](1851-what-a-reservation-skipped.md).

**Tests.** `embedps-sim --alterations` alters the oracle table harmlessly and the model wildly, and each worker checks a table of its own
for the very `max_gradient` that it last set. It is a mode of its own, so that no older seed's workload changed.
At 0a41b71c, 4,396 of 4,400 seeds passed. In the other four (1825, 1858, 3543 and 4349) the catalog's wait for an absent zone outlasted the simulator's patience.
With the check of an edit's version taken out, 47 of 300 seeds fail.
