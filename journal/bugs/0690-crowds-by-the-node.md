# 0690: The bound on like hashes was too high for small nodes and too low for large ones

**How it showed.** Scans of two crowds of 28 MiB took a node with a limit of 128 MiB to 153. And ordinary IDs were refused once a table with the fewest `candidates` had 32 GiB in a shard, which 0.2.0 could hold and rebuild.

**Cause.** The bound of [515](0515-crowded-ids.md) knew nothing of the node.

**Fix.** A crowd may take four times its even share of what the leader's rows may take: at least 4 MiB, and at most the 256 MiB that fit a message. So ordinary rows fill a node before they fill a crowd.
The table's own size would not do as the measure, since a restore brings the rows crowd after crowd.

**Cost.** With the fewest `candidates` a shard holds 256 GiB of one table, counted as float32. 0.2.0 took more, but could not rebuild over 320. A page with a crowd is still counted as 1 MiB,
though it may have 5 MiB, or a 256th of a large node. Few exist at once, since one that finds no room is dropped.

**Test.** `test_scans_of_rows_with_like_hashes_take_no_node_past_its_memory_limit`, `ordinary_rows_fill_a_large_node_before_any_crowd_is_full`, `sequential_and_strided_ids_do_not_crowd`.
`test_a_push_whose_rows_no_piece_could_part_is_refused_and_all_others_are_saved` now expects 4 MiB of a bucket too, where it expected 32.

**Attacked.** A further reader read the changed test: it asserts an exact bound as before, and a lower one.

**Attacked** again, with scans of crowds in 7 to 26 shards of full nodes of 64 and 128 MiB, which peaked at 55 and 102 MiB. On a large node with many threads, the pages were not few ([772](0772-pages-with-crowds.md)).
