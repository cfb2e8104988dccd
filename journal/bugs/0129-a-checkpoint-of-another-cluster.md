# 0129: A checkpoint did not name its cluster

**How it showed.** By reading, and then in a test. A node that had lost its log joined another cluster. Its old checkpoints counted there, and `recover` took one for the best of a shard. Its rows did not fit that cluster's seed, so the order failed; an empty one would have passed.
Ranking checkpoints with replicas ([121](0121-an-old-replica-beat-a-new-checkpoint.md)) made that likelier.

**Cause.** Only the map in the log said which cluster a folder belongs to.

**Fix.** A checkpoint's head names the cluster. A node without a map joins no other, and logs why, and the plan counts none of another cluster. That also keeps those checkpoints from being overwritten.

**Test.** `test_recover_takes_no_checkpoint_of_another_cluster`.

**Cost.** Eight bytes behind the head's fields, where 0.2.0 wrote and read nothing. Its checkpoints still load, and are trusted as before until they are next written.

**Attacked.** The suspicion was looked at once more. Its test and that of [384](0384-unreadable-checkpoints-joined-another-cluster.md) pass. By reading, `init` refuses a node with checkpoints too, so only those of 0.2.0 are still trusted unnamed.
