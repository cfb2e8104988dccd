# 3004: In memory mode, nodes took more rows than a stop could write

**Found by** the tester of the servers' core.

**How it showed.** Disks of 64 MiB took 104 MiB of rows, and no node ended after SIGTERM.

**Cause.** The disk was measured only for replicas with a log. The checks of `max_rows`, restores and splits made the same exception.

**Fix.** Those four exceptions are deleted. `--log-limit` turns the check off on disk, where a full log holds pushes up. In memory mode it only lowers it to what the checkpoints need.

**Cost.** Memory mode now needs the disks that the manual asks for. As on disk, a minority's disks refuse nothing, so one node with a smaller disk can still fail to stop, while the others keep the rows.

**Test.** `test_in_memory_mode_nodes_take_no_more_rows_than_a_stop_can_write`.
