# 0447: Maps piled up before a full disk

**How it showed.** With 2,000 tables and one full disk, 1,000 calls of `set_lr` took that node to 500 MiB under a limit of 128, and all shards refused pushes.

**Cause.** Each change of the map queued a whole copy for the log.

**Fix.** At most two maps wait for the disk. The newest is written when the older of them is synced.

**Cost.** In a burst of changes, a node's map reaches its disk one sync later.

**Test.** `test_changes_of_rates_do_not_fill_a_node_whose_disk_is_full`.

**Attacked.** By reading, and by running its tests again, which are as strict as they were. Nothing came of it.
