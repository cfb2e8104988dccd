# 3706: Programs of 0.3.0 copied a part of a table after a split

**Found by** the tester of the operator's tools.

**How it showed.** A follower stopped copying the new shards' rows, and showed no lag. An export in parts lacked a sixth of its rows. `recover --from` opened a shard empty, from a snapshot that had its rows.

**Cause.** That release takes a shard's number for a fixed, equal range, and its manifests name no ranges.

**Fix.** A node refuses scans, cuts and changes to such a program once a split has begun. Checks in `import` and `recover` were written first, and dropped: they could not help the follower, and parts can lack rows without overlapping.

**Cost.** Such programs can then only pull and push.

**Test.** `a_program_of_level_1_copies_no_table_after_a_split`.
