# 0516: Like hashes filled the index with empty segments

**How it showed.** A push of 10 MB took a node with a limit of 256 MiB to 780.

**Cause.** A full segment's range was halved until its rows parted, up to 44 times, at 64 KiB each.

**Fix.** A segment is split once, at the first bit in which its rows differ. For ordinary IDs that is the same place. If the index has more segments than its rows explain, the split is near the rows' median.

**Cost.** None that was seen.

**Test.** `test_ids_with_like_hashes_take_no_node_past_its_memory_limit`, `no_order_of_hashes_fills_the_index_with_empty_segments`.

**Attacked.** By reading only. Nothing was found.
