# 3132: Another cluster's checkpoint was believed

**Found by** the tester of disks. One file from the wrong backup halted a shard on all nodes, or took a table's name at the next `recover`.

**Cause.** Each use of a checkpoint had to compare its cluster, and three did not.

**Fix.** `node/strangers.rs` judges a checkpoint once, when it is found. A foreign one is renamed, since it may be another cluster's last copy. A node without a log takes no map from checkpoints that disagree.

**Cost.** The renamed file takes room until somebody deletes it.

**Test.** `test_another_clusters_checkpoints_are_set_aside`.
