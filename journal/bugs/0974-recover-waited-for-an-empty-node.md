# 0974: `recover` and an empty node waited for each other

**How it showed.** In a story against [916](0916-an-old-map-called-a-drained-node-back.md). All voters of the catalog returned empty, and were nobody's seeds. `recover` chose one of them for the new catalog, which declined for ever.
A node that had lost only its log stayed out too. By reading, `recover` then cannot start a shard from its checkpoints before the catalog, and does not hear of tables that only they name.

**Cause.** Such a node joined only on the word of the catalog's leader, and there is none until the order is carried out.

**Fix.** An order to recover whose map counts on the node makes it join. A node with checkpoints was not emptied, so it joins at the first call, as before 916. Checkpoints of another cluster still keep it out.

**Cost.** A `recover` that sees only a map from before a drain can take the drained node back. Its plan names the node.

**Test.** `wiped_voters_of_the_catalog_rejoin_through_recover` and `a_node_that_has_lost_only_its_log_rejoins_while_the_catalog_is_down`.

**Attacked,** by reading and by running its stories, with nothing found. A node that joins on an order founds no replica of the first history, and checkpoints that name another cluster still keep it out.
