# 3108: An `alter` after the cut took ranks and ages out of a snapshot

**Found by** the testers of tables and of backups, and the one who checked histories. They cut a table, removed its `max_rows`, and then wrote the snapshot. After the restore, half of the hottest rows were evicted before cold ones.

**Cause.** `Store::change_lifetime` discarded the columns of ages and heats without regard to cuts, and a page carried them only if the present definition had them.

**Fix.** To discard either is a change to every row, so the rows go to the cut's spool first. A page carries uses whenever one of its rows has any. To end the cut would have been simpler, but would have failed a sound snapshot.

**Cost.** Such an `alter` holds up the shard while it spools the rows that the cut has yet to read. If the disk cannot keep up, the cut is given up as under any other load, and the snapshot fails.

**Related finds.** An `alter` or a flood of new IDs took the admission counts out of a snapshot, and later pushes reordered its ranks. The spooled cuts of 0.4.0 had already mended those, since they keep whole buckets and the pools' clocks.

**Test.** `no_later_lifetime_and_no_flood_of_new_ids_takes_ages_heats_or_counts_out_of_a_cut` covers them all.
