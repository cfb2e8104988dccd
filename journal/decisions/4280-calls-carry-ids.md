# 4280: Calls carry IDs, and only the catalog resolves names

> **Partly superseded** by [4460](4460-three-late-fixes.md). A drop waits for a silent shard again.

## The problem

Calls named tables, and inferred afterwards what they had hit. A study of the losses around `recover` proved three new failures on real processes, none of which needs a bad disk.

| What happened | Cause |
|---|---|
| `restore(tables=[trial])` destroyed `live`, and reported success. | Python turned the object into a name, and then waited for its pushes. A swap came in between. `embedps.torch.load` had the same gap while it read the dense layers. |
| The repeat of a swap that had timed out took a later release back. | The client compared who had the names then and now, and took a pair that it did not recognize for a new call. |
| `alter` returned, and a split's child applied the next push with the old setting. | A parent serves pulls for its old range until its lease ends. `alter` took such a pull for the word of the range's owner. |

Three more were known. A dropped table could be opened beside a shard that was cut off ([3860](../reviews/3860-what-came-of-the-leads.md)). A late swap hit whichever table had the other name by then. And at level 1, two swaps around a cut gave a snapshot another table.

## What we chose

**A change is one record** (`KeyedEdit`): a random key, the table's ID and version, and for a swap the partner's. Versions only grow, so a record that is once outdated stays so. The catalog applies it at most once, and remembers 256 keys.
A call that ends in doubt leaves its record in the client, and the same call sends it again. The client no longer guesses from the map whether a swap has happened. It only refuses where a call could mean a repeat or a new change.

**A restore passes the origins of its objects,** and its last step lists the IDs that it replaces. If those have changed, the step does nothing, and the restore checks the names again. A cut returns its origins at every level.

**Only the catalog resolves names.** Opening by shards is gone, and a gateway trusts its map only once the catalog has answered. [4282](4282-a-catalog-of-five-and-one-call.md) says how we pay for that.

**The parent's grace covers no later version of the tables than the child has inherited.**

## Options

| Option | Why not |
|---|---|
| Expect the partner's ID, without its version. | A refusal would not be final: the partner can lose the name and get it back, and a late copy then applies. With the version, a `set_lr` on the partner costs one more round trip. |
| Expect the version of all tables. | Any job's `set_lr` would outdate it. |
| Let a mismatch abandon the restore. | A worker that creates a missing table just before the last step would fail a load of hours. |
| Refuse every change before `upgrade finalize`. | Dropping a table is how a full cluster gets well enough to upgrade. The record has a plainer form for each earlier level instead. There only a swap has a key, and at level 1 none has, so the old rule for lost answers stays for those levels and for `set_lr`. |
| Let a drop wait for no shard, since none vouches for a name any more. | Workers and gateways that have the table open would go on with it beside a cut-off shard, and the caller would not know. |
| Let a drop wait for every shard. | `recover --from` may need a drop while a shard is lost. |

So a drop waits for the shards that serve. It used to tell a stopped shard by refused connections. Now it sends a pull that demands no version, and a shard that does not answer that one within a second holds up nothing.
That narrows one promise: beside a shard that is merely paused, a drop returns, where it used to raise after it had taken effect. That was wrong, and [4460](4460-three-late-fixes.md) brought the old rule back.

## Wrong guesses

- The first story for the split passed without the fix. It cut the child off before that had opened, and until then the parent's log is sealed. The child must open, and only its parent may hear of it.
- We expected this rule to delete more than it adds. It removed about 200 lines of inference and of opening by shards, but the earlier levels keep their forms, and drops and alters now have repeats too.

## Tests

`tests/tables/test_changes_made_once.py`, `test_names_without_the_catalog.py`, `test_a_restore_of_an_object_replaces_only_its_table`, and the last story in `handovers.rs`. This rule has no exhaustive model.
