# 1461: The catalog's work leaves `Node`

**Problem.** `Node` had methods in 11 files. The catalog's leader was built, fed and asked in five of them, and read the whole `Context`. It could be tested only in the simulator.

**Choice.** `catalog/` now has `Steward` (decides), `Roster` (who is up), `Requests` (checks changes of the map) and `first_map`. They read `Env` and write to `Outbox`.
`node/catalog.rs` wires them to the catalog's replica. `Reports` and `Inquiries` own their state too, which leaves `Node` in eight files.

Giving `Steward` the replica itself would have saved that wiring, but then no test could build it alone. It gets the settled map, and returns changes.
That is also the seam at which a large plan can move to another thread.

**Check.** The fingerprints of 240 seeds, over all six modes, were the same before and after.
