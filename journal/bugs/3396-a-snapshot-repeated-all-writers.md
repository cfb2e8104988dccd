# 3396: A snapshot repeated all writers for each shard

**Found by.** The tester of leads.

**How it showed.** A snapshot of 100 rows took 3.8 GiB, beside 600 writers of 100 tables on 128 shards.

**Cause.** Only shards with wholly equal positions shared them. While a few writers trained on, no two shards did.

**Fix.** The manifest, and the memory, hold the positions of one shard and the differences of the others. Tables that differ alike share a difference. A restore keeps only the positions that it has dealt last.

**Test.** `shards_repeat_only_the_positions_in_which_they_differ` in `export/src/positions.rs`.

**Cost.** A snapshot that is taken at level 1 still spells all positions out, since release 0.3.0 must read it.
