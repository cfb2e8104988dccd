# 3455: `restore --drop-first` was unsafe beside restarts and splits

**Found by** the tester of backups. A worker that restarted after the drop trained on an empty table, and the restore failed. A split could take the room too, and former names and the form of state were lost.

**Cause.** After the drop, nothing in the catalog stood for the old table.

**Fix.** At level 2 a dropped table leaves its name and its former names to a staged namesake, which passes them to a second run. The catalog puts off creating those names, and a second run takes its form of state from that table. Nothing is dropped during a split. The warning of an undone `alter` no longer needs the same origin.

**Cost.** A job that creates its tables after its own `--drop-first` was killed waits for the lease to end. From then on the names are free, as after any drop.

**Open.** A full node gives up even empty staged tables, so the drop finds none to leave its names to, and a restore in parts loses its ledger. `give_room` should spare those that hold next to nothing.

**Tests.** `tests/test_drop_first.py`.
