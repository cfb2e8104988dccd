# 0907: A start read every shard's last entries at once, without a bound

**How it showed.** In review of [803](0803-a-tail-from-a-node-that-loads.md), by reading. No node was run out of memory with it.

**Cause.** The commit index is saved only beside new entries, so on the disk each shard's last entries stay uncommitted however old they are. The last process need never have held them all together.
A start read them before any limit on memory applied, and so would every further start.

**Fix.** It reads at most 32 MiB, the shortest runs first (`store/log/restart.rs`). The other replicas read theirs in turn after their rows, as before 803.

**Cost.** Those cannot send a tail while they load. If the disk hangs then and another node reboots, their shards wait, and `status` says to mend the disk or to run `recover`.

**Test.** `a_start_leaves_the_longest_runs_of_uncommitted_entries_on_the_disk_if_they_are_much`.

**Attacked.** With the bound taken away the test fails, as all three runs are read. By reading only: the sum cannot overflow, and a run that is left out is treated as one that could not be read.
