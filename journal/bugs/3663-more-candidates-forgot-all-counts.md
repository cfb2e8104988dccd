# 3663: More candidates forgot all counts

**Found** by the tester of tables. With `admit_after=3`, IDs were pushed twice, `candidates` was doubled, and the third push admitted none.

**Cause.** Another number of buckets started empty.

**Fix.** From level 2 on, each part of a divided bucket gets all of its entries, and newcomers push the oldest out as ever.

To deal each entry to its own part would be tidier, and would allow lowering too. But that takes the rest of its hash, which checkpoints of release 0.2.0 lack and their logs have.
Replicas with checkpoints of different ages would then admit different rows. So lowering `candidates` still forgets the counts, as the manual now says.

**Tests.** `test_more_candidates_keep_the_counts`, and `more_candidates_keep_each_count_and_a_cut_names_it_once`.

**Cost.** The entry writes up to eight bytes for each new candidate while the shard waits. An old count keeps its place in line, so a bucket that was full stays full.
