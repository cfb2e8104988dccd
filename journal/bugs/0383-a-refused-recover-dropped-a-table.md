# 0383: A `recover` that was refused dropped a table that only unseen nodes knew

**How it showed.** The catalog had gone back to before a table. The table's shard served on nodes that the operator could not reach. `recover --force catalog` ended with "it still serves", and the shard dropped the table.

**Cause.** The catalog's order came first. A shard takes a map that has replaced its own for the operator's word that the lost tables may go.

**Fix.** Shards of which no whole replica is in sight get their orders before the catalog, so their refusal leaves it alone. A replica that is in sight, and in touch with its group, tells the plan of the table.

**Cost.** Such a `recover` takes one more roll call, about 2 s.

**What it does not cover.** A shard that is forced, or that is silent towards the chosen node too, is started anew. The plan has then printed the loss of its rows, and that of the tables.

**Test.** `test_a_refused_recover_drops_no_table_that_only_unseen_nodes_know`, and the planted bug `catalog-before-unseen-shards`.

**Attacked.** By reading. Its planted bug was tried, and is caught.
