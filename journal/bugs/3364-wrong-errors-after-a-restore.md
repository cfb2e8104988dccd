# 3364: After a restore, calls gave the wrong error

**Found** by the tester of clients and the tester who followed the guides. A small prefetch called healthy shards unavailable, and `set_lr` and `alter` called the table dropped.

**Causes.** A prefetch asked for the restored table only when somebody waited for it, and its time could be up by then. Calls to the catalog did not look for a successor.

**Fix.** A task sees every prefetch through. One function says whether a missing table was dropped or restored. `stats` and `tables alter` had the same mistake for a restore in the middle of the call, and now go on with the successor.

**Cost.** One task for each small prefetch. **Tests:** `tests/test_pulls_beside_restores.py`.
