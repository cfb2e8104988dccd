# 0431: A drained node was called back by its old cluster

**How it showed.** A drained node was emptied, and started for a new cluster. It joined the old one, and the new cluster's nodes followed it.

**Cause.** An empty node joined any cluster whose map listed it, and a seed joined any that spoke to it. Since [426](0426-former-members-that-left-the-list.md) the catalog would have called it for good.

**Fix.** It joins a cluster that its seeds lead to, or whose map has it active or with a replica. A seed also joins one that announces itself to it, as nodes do to those in their own `--join`. The catalog's call is no reason.

**Cost.** A seed of a new cluster that the old one still has in `--join` goes back to the old one, as it must if it has only lost its disk.

**Test.** `test_a_drained_node_with_an_empty_folder_joins_the_cluster_that_its_join_names`, `a_drained_node_with_an_empty_disk_is_not_called_back`.
The first now asks for the old cluster's `status` without the drained node's address, which rightly leads to another cluster.

**Attacked.** By reading. Nothing was found, and the changed test is as strict.
