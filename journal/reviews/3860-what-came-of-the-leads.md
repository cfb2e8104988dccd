# 3860: What came of the leads

[3548](3548-leads-and-weaker-tests.md) listed suspected losses and wrong answers that nobody had tried.

## Real, and fixed

- [A reader went back to a table that `recover` had set aside.](../bugs/3862-a-reader-went-back-to-a-replaced-table.md)
- [Writers' tombstones were not merged between rival maps.](../bugs/3863-a-rival-map-lost-its-forgotten-writers.md) Their bound stops writers, and skips no batch.
- [A drop that had happened was called refused.](../bugs/3864-a-drop-that-happened-was-refused.md)
- [A drain during its zone's reboot crowded the other zones.](../bugs/3865-a-drain-crowded-a-zone-during-a-reboot.md)
- [Two identical swaps counted as one.](../bugs/3950-two-identical-swaps-counted-as-one.md) Its fix was first judged too large.

## Real, and open

It is in `tests/known_issues/test_names_in_doubt.py`, and failed there on real processes. No fix was built.

**A shard that was stopped during a drop, and returns cut off from the catalog, lets a new worker open the table.** The shard and that worker hold and hear exactly what they would in an outage of the catalog
with no drop, and then the table must open. So one of the two promises must give way. To have the drop wait for a stopped shard [was tried earlier](../bugs/3370-a-new-worker-opened-a-dropped-table.md), and broke `recover --from`.

A second reading found that argument sound, given that a drop takes effect while a shard is stopped. It weighed three ways out, and built none:

- The drop could take effect and raise, as it does beside a silent shard. The operator would be warned, but the worker would open the table all the same.
- A shard that has restarted could vouch for no name until it has heard from the catalog. That ends this case, but no worker could then start if all shards restart during an outage of the catalog. A shard that is only cut off would still vouch.
- The drop could be refused until every shard has agreed to stop vouching for the table. That alone is always right. But no table could then be dropped while a shard is lost, which `recover --from` asks for, so `recover` would need a drop of its own.

## Tried, and not bugs

| Lead | What happened |
|---|---|
| `recover` from a checkpoint expires rows by an old `expire_after`. | A story keeps all rows, with 1 s in the head and 9,999 s in the map. Loading expires nothing, and a leader logs the map's tables before its first sweep. |
| A ticket's `use` differs across alters and splits. | Eight cuts of each of three tables were read in turn, with a random alter, split or restart and a push between. No rank differed. Once all ages of the first cut were a second below those of the seven others, as when a sweep falls between two cuts. |
| Lowering `max_rows` to 10,000 evicts newer ones of 16,000 rows. | From 20 million it took 15% of the newer half, and from 200,000 or 20,000 none. Each pool has its own clock, and had four rows. Eviction is promised only approximately, and the limits now name this case. |

## Only read

| Lead | Why it was closed |
|---|---|
| A refused push makes a snapshot's ages too young. | `Work::act` now puts the rows aside for the cuts before any action, that one included. |
| A bound that only the catalog's log has is taken whole. | An `alter` returns only once every shard has it. So this one has raised, and may yet take effect. A lifetime that the rival line has altered is merged, which a unit test holds. |
| An overdue checkpoint across a restore holds neither table. | The catalog is on disk in memory mode too, so `recover` drops the old table anyway. The result is that of any checkpoint from before the restore. |
| `grow_catalog` skips the check of zones. | The catalog grows only in a cluster with one replica, from one voter, which is all in one zone already. |
| A follower cannot tell that a trainable copy is trained. | Its promises hold only while nothing else writes to the copy. The manual now says to stop it first. |
| A push over a very slow link keeps no rows alive. | A push counts from when it reaches its shard. The guarantees now give the rates. |
| A hung export of 0.3.0 deletes a new run's files. | It must hang between its last rename and the listing that follows, and the deletion is the old program's. The manifest then names missing files. It stays among the other leads. |
| On Ray, a cluster takes in another job's node. | That job's `start` raises, and the first cluster gains one replica that then leaves. It stays among the other leads. |
