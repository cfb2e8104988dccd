# 4090: `recover --from` evicted the hottest rows, and passed a lowered `max_rows`

**Found by** the tester of the operator's tools.

**How it showed.** A table with an expiry got `max_rows` after the snapshot. Of its 20,000 latest rows, 12,661 were left once one of two shards was loaded. A table whose `max_rows` had been lowered to 100,000 came back with 105,184 rows.

**Cause.** Such a snapshot has ages and no heats, and only a clone derived the one from the other (3107). The loader also always spared rows (3707).

**Fix.** It calls `Conversion::uses` too. It spares no rows if the capacity was lowered below their number.

**Test.** `test_a_new_max_rows_holds_and_keeps_the_latest_rows`.
