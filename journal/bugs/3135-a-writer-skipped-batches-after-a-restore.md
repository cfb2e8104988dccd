# 3135: A writer skipped batches after a restore

**Found by** the testers of clients and of histories. A writer opened its table again after a restore, without `resume`, and pushed on. The batches that the restore had undone were skipped for good.

**Cause.** A restored table has a new ID. The client took any ID that it did not know for a table without positions, so its batch followed position 0, which every shard accepts.

**Fix.** A writer reads its positions before its first batch to a table that may have come with some. It also still owes the batches that it had pushed to the table which was replaced. A batch
that would pass either fails before it is sent. To demand `resume` instead would have broken programs that create a table and set its rate, since a client cannot tell that from a clone.

`clone_table` no longer opens its source as `table` does, which told the caller's objects that it had heard of the restore.

**Cost.** That first batch waits for one round trip to all shards.

**Tests.** Those with a restore in `tests/test_writers_after_loss.py`.
