# 0623: A node exited if it had more replicas than descriptors

**How it showed.** `init --shards 1024` with a limit of 1,024 descriptors ended all three nodes.

**Cause.** Each new replica's draft kept its file open, and the store took "too many open files" for a failed disk.

**Fix.** Only the 16 drafts that were written last stay open, and a file is synced before it is closed. Any step that finds no descriptor waits for one.

**Cost.** With more than 16 drafts under way, a sync for each piece.

**Test.** `test_a_node_with_more_replicas_than_descriptors_does_not_exit`, which now also pushes, and `a_lack_of_descriptors_costs_only_time`.

**Attacked.** By reading, and by running its tests. Nothing was found.
Later the wait for a descriptor was taken out, and `a_lack_of_descriptors_costs_only_time` then failed with "Too many open files", as it should. It does not cover the bound of 16 drafts.
