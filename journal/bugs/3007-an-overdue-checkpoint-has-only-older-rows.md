# 3007: In memory mode, drops could put checkpoints off without end

**Found by** the developers, as [1056](1056-open-tables-with-rows-before-their-turns.md) tells.

**Cause.** A draft ran after each table as it filled, and was given up for holding two. Earlier fixes left out whole tables, which fails if each has one old row.

**Fix.** One rule replaces those: an overdue draft has only the rows that there were when it began. It begins with a manifest of their cursor hashes (`table/manifest.rs`), and filters each piece by that.
So its size is fixed, and it is never given up for growing. Unlike the numbers of records, hashes never change, and a collision only keeps a newer row. Pieces that come out empty are not written.

**Cost.** Only for an overdue draft: one pass over the replica's indexes, during which it does nothing else, and about two bytes a row, which count against the limit once they are taken.
An ID that is admitted during the draft has neither its row nor its count in it. No format has changed.

**Test.** `tables_that_have_a_row_ahead_of_their_turns_do_not_put_off_checkpoints` passes unchanged. `a_checkpoint_that_leaves_newer_rows_out_has_the_older_ones` runs `recover` from such a checkpoint.
