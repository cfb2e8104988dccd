# 0566: A shard was started anew over the rows that its node could not read

**How it showed.** [382](0382-an-unread-log-outlives-a-minority.md) left it open. The last replica's disk gave errors, and `recover` started the shard there, empty or from what could be read.
That erased its log and its checkpoint while one disk held the new history. The disk then read again, and every push was gone. The plan chose that node even beside an empty one.

**Cause.** The first replica of a history takes the place of what its node has, and for an empty shard the plan took the first node that answered.

**Fix.** The plan prefers a node without such errors. A node that has them refuses to begin from nothing, or from the checkpoint that it cannot read, unless the order is forced or one replica is the majority.
Beginning in memory would not help: a sole voter must remember whom it has promoted.

**Cost.** If the errors last and no other node can begin, the operator must add one, or erase those rows with `--force`. The refusal says so.

**Test.** `test_only_force_starts_a_shard_anew_over_what_its_node_cannot_read`, `test_an_empty_shard_starts_beside_the_node_that_cannot_read_it`, and the planted bug `begins-over-unread-rows`.

**Attacked.** By reading only. Nothing was found.
