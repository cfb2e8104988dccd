# 0916: An old map called a drained node back

**How it showed.** It was left open in [851](0851-a-drain-gave-up-waiting.md). A node missed a drain and returned while the drained one waited, emptied, for another cluster. That one joined the old cluster, and could take the new one's nodes along.

**Cause.** An empty node believed any map that counted on it. A seed also believed any announcement, though a node sends those to whoever its map has in the catalog, and not only to its own seeds.

**Fix.** The node cannot tell the two histories of 851 apart, but it need not. It neither joins nor takes part in `init` while it is shown such a map.
It joins once a node has said for 2 s that it leads the catalog, which a deposed leader does not keep up, and the map is at least as new as that leader's.
With no leader nobody could put it to use but its shards, and `recover` makes one. An announcement now says whether it is for a seed. Founders, and nodes that their seeds lead to the cluster, join as before.

**Cost.** One byte in an announcement. A node that has lost its disk, is nobody's seed and has no seed left joins 2 s later, and not while the catalog is down. Its shards lack that replica meanwhile.
A node that missed the drain, and reaches the drained one but not its own cluster, holds `init` up. The waiting node logs why.

Two cases stay as documented: a cluster that still has the address in `--join`, and former members that have elected a leader of their own on old disks.

**Test.** `a_drained_node_with_an_empty_disk_is_not_called_back_by_an_old_map`, without its marker, `a_drained_node_with_an_empty_disk_is_not_called_back_by_a_deposed_leader` and `an_empty_node_that_a_map_counts_on_makes_no_cluster_and_joins_on_the_leaders_word`.
The planted bugs are `old-map-calls-back` and `init-though-called`.

**Attacked,** with stories. That found [974](0974-recover-waited-for-an-empty-node.md) and [975](0975-init-slipped-between-two-calls.md). Two wiped voters of three rejoin after `recover`, and a wiped voter joins within 5 s though a node with an old map calls it too.
Both planted bugs are caught, and the story of the deposed leader fails without the 2 s. Pausing that leader again, or the drained node, called nobody back, since the leader steps down as it wakes.
By reading, any two calls of one leader that arrive 2 s apart pass for a lasting one (since proved and mended: [1025](1025-a-pause-passed-for-a-lasting-leader.md)), and an empty seed that is called for only a moment is free for `init` again, which the limits now say. Ray gives every node the same seeds, which join as before.
