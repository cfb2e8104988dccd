# 3680: `recover` undid a `forget_writer`

**Found by** the developer who made positions exact after a recovery from a checkpoint.

**How it showed.** A job saved five batches, and its name was forgotten and used again. After `recover` from an older checkpoint, `resume` said 5, so the new job skipped its batches. So it did if all shards came from an older snapshot.

**Cause.** Only the shards' logs recorded the call, and those are what `recover` gives up.

**Fix.** Once every shard has forgotten the name, the client has the catalog keep a [tombstone](../decisions/3684-tombstones-in-the-map.md) with a new version of the tables. A state or a snapshot with an earlier version may be from before the call, so `recover` makes that writer's positions unknown. Its next job is told to forget the name again.

**Tests.** The first two in `test_tombstones.py`.

**Cost.** `forget_writer` needs the catalog, and takes three more round trips. Nothing is recorded at level 1, or by a worker of 0.3.0. The map lists 16,384 names; a state from before the oldest has all writers of the team stopped that forgot most.

**Attacked.** A tester found that any later restore hid the tombstone from `recover --from`, which took that restore for one of the same snapshot. That exception is gone. So a name that was forgotten after a snapshot is now blocked even if that very snapshot has been restored since.
The call also began again whenever it found the name back at its end, and so forgot a job that had started meanwhile. Now it does so only if a shard has been recovered during the call (`test_one_call_does_not_forget_the_names_next_job`).
