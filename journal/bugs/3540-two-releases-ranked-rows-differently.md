# 3540: Two releases ranked rows differently

**Found by** the golden rows, once the code of 0.3.0 had written them.

**How it showed.** After a table gained `max_rows`, one log left other heats than in 0.3.0. In a mixed cluster, replicas would have evicted different rows.

**Cause.** Shrinking in steps had changed the heats that rows start with, for every level.

**Fix.** A table that gets its capacity at once is ranked as in 0.3.0. At level 2 the leader always logs a hold first, which selects the new ranks. So the rows need not know the level. My first guess, that only the scale of idle time differed, missed the start of the clocks.

**Tests.** `a_log_leaves_the_same_rows_on_the_same_shards`.

**Cost.** Two more entries when a table first gets a capacity.
