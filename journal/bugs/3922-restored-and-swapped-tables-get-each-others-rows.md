# 3922: After a restore and a swap, `recover --from` loaded each table with the other's rows

**Found by** the tester of pairs of operations.

**How it showed.** A snapshot of two tables was restored, they were swapped, and a shard was loaded with `--same-table` for both. Each then held a mix of both.

**Cause.** Tables were paired by ID, and else by their present name. A restore changes the ID.

**Fix.** The map records the name under which a table was restored, and that comes before the present name. The origin alone would not do: a restore
by name after a swap gives a table the other's rows, and keeps its origin. If the origin and that name point to different tables of the snapshot, nothing tells
which snapshot was restored, so the command refuses before it changes anything.

**Test.** `test_tables_that_were_restored_and_swapped_do_not_get_each_others_rows` in `tests/test_recover_after_restore.py`.

**Cost.** After a swap and then a restore, `--from` needs a snapshot from after the swap.
