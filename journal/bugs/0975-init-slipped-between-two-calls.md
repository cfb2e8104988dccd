# 0975: `init` slipped between two calls of a large cluster

**How it showed.** In a story against [916](0916-an-old-map-called-a-drained-node-back.md). An empty node had been shown a map that counted on it, and yet `init` made a second cluster of it.

**Cause.** A call held `init` up for 2 s, but a leader of more than 128 nodes calls less often than that, and the node joins only at the second call.

**Fix.** The hold lasts for four of that cluster's periods, which is 2 s in a small one.

**Cost.** After the last call of a large cluster, `init` waits for up to 20 s.

**Test.** `init_does_not_slip_between_the_calls_of_a_large_cluster`. The planted bug is `hold-ends-between-calls`.

**Attacked,** by reading and by running its story, with nothing found. The hold can only be longer than before.
