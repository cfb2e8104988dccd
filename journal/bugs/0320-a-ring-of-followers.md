# 0320: A ring of three followers wrote to the training cluster

**How it showed.** Followers ran from A to B and from B to C. One from C to A passed the check of [210](0210-swapped-follower.md), and so could overwrite and delete A's trained rows.

**Cause.** A copy's record named only the cluster that it was read from.

**Fix.** It also names the head of its chain, before the copy is created. A follower refuses to write to either.

**Test.** `test_a_chain_of_followers_cannot_be_closed_into_a_ring`, with the wrong follower first and last.

**Cost.** A record has one more field, in room that was zeros, so old ones read as having none. A follower notes the head when it takes a table up. So one of 0.2.0 in the chain, or one whose source only later becomes a copy, hides it until it is restarted.

**Attacked.** A second reader upgraded two clusters that a follower of 0.2.0 had joined. Its records still read, and kept their generation. The shards were read anew, as after any restart of all their replicas.
The planted bug `copy-taken-for-original` is still caught.
