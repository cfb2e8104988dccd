# 2132: One ledger for who gives way

**Problem.** The shares in `node/limits.rs` add up to over 140% of the slack. A gauge of resident memory made up for that, with separate rules for cuts, restores and new rows.
Caches had none. So a node dropped a restore, or refused rows, while old log entries and changed IDs held 23% of its slack.

| option | verdict |
|---|---|
| Scale the shares down to 100% | Every queue would shrink by a third, for a worst case that does not come, and the allocator's waste would still need the gauge. |
| Have every buffer take its bytes from one counter | Pushes and pulls would share an atomic on all threads, and one shard could starve the others. |
| **Keep the shares as ceilings, and hand out what the kernel says is left, in one order** | Chosen: new rows, staged tables, cuts, caches. |

`replica/ledger.rs` replaces four functions and three fields, and the spool had already removed three constants. Cuts and caches keep a quarter of their bounds.
A cache that cannot shrink stops counting as reclaimable within a few ticks, so it cannot hide that the process is full.
The queues and the gate for large messages are not its customers, so the ceilings still add up to more than the slack.

**A bounded table's export** did not fit back into a full cluster, but not for want of a ledger. Creating a table is held to the limit for pushes, and the cluster had passed that.
If a capacity fits only the room that is kept for backups, `import` now creates the table as a restore of no rows would. That needs a token that may restore.
