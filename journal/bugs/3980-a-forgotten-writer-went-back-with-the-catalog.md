# 3980: A forgotten writer came back on a shard that went back with the catalog

**Found by** the tester of the last fixes to the core.

**How it showed.** The nodes of the catalog and of one shard rebooted onto disks from before a `forget_writer`. The other nodes returned, and the catalog halted. After `recover`, plain or with `--force all`, a new job of that name resumed from 0. That shard acknowledged its first batches, and skipped them.

**Cause.** A [tombstone](../decisions/3684-tombstones-in-the-map.md) stopped a writer only on a shard that `recover` restarted, and only if the shard's tables were older than it. The shard does not halt, since the catalog's record of it went back too. So a plain `recover` leaves it alone, and it follows the map past the tombstone's version without having forgotten the name. Before the fix, such a shard took a push to a table that was made after the call, and the writer was still listed with its old table, also after a further `recover --force all`.

**Fix.** A catalog that is restarted after a halt gives a new version to the tombstones that its own log lacks. It does the same for those that only a rival map has. The map notes that version. Before a shard's leader logs tables that pass it, it logs that the positions of those writers are unknown. So it holds for shards that are not restarted, and does not depend on the command running to its end.
Stamping them only in the orders would have missed a plain `recover`. Having the command stop the writers would have missed a shard that is down. Neither was built.

**What remains.** Until the catalog has been recovered, nothing stops the name on a shard that serves from its old disks.

**Cost.** Nothing tells which shards went back. So a name that was forgotten in the time that the catalog lost, and has been used again since, is blocked even on sound shards, until it is forgotten again. At level 2, the map has one more number for each team that has forgotten a writer.

**Test.** `test_a_forgotten_writer_is_blocked_on_a_shard_that_went_back_with_the_catalog`, whose six cases all failed before, and `shards_stop_once_the_writers_that_a_rolled_back_catalog_lacks`.
