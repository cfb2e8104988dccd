# 2060: `recover` derives the ranges from all that is left

**Problem.** A map, a parent and a child go back independently, each by any number of splits. `recover` took its groups from the newest map, and each replica kept the range in its own log. So a parent from before a split would have shared a range with its child, and a child that only checkpoints knew of would have been forgotten.

## The model first

We closed the three gaps that journal 1841 lists.

- A disaster now excuses a broken fence only if it lost the taking of the name, and a push in doubt only if `recover` restarted its owner or undid the split. A writer's position must always be true of the rows.
- From every state that has a try left, a *finished* split must be reachable.
- The two rules without a flaw each got one, and the check failed for both. They went again with the refill, below.

The new check on positions found a fault in the old design at once. A child that is refilled from its parent needs the writers' positions *as of the seal*. With the present ones it skips batches that it lacks. So a parent would have had to keep a second set of writers until its purge.

The split was then built with no refill, with a seal that is no entry, and with only the parent's log able to abandon an attempt. The model now has that design.

| option for a child that loses its majority as its parent cedes | outcome in the model |
|---|---|
| Refill it from the parent. | Holds, with the second set of writers, and with children restarted first. |
| Open its survivor as it is. | **Loses a push** that a healthy parent had acknowledged. |
| The same, but the child says that it is ready only once *every* voter is. | Holds. We chose this. |

Its price is that a split cannot end while one voter of the child is down. The child is then given up for another.

| check | states |
|---|--:|
| a batch and a disaster | 492,121 |
| a taken name and a disaster | 379,324 |
| a split can finish after a disaster | 209,077 |
| a push and two disasters | 2,540,297 |
| two pushes and a disaster | 9,952,441 |

The last two are outside `make test`. A batch, a second writer and a disaster together did not fit: we stopped that search at 24 GB, without a violation so far.
Two disasters failed twice at first, both times for a fault of the model. It forgot that an undone split leaves pushes in doubt, and that a restarted parent's node keeps the map that came with its order.

## The rules

A shard keeps its first hash for life. So `admin/ownership.rs` collects the hashes at which any map, replica or checkpoint says that a shard starts, and each range runs to the next. Such ranges always tile, however many splits a survivor has missed. Each order names its range.

- **While the parent runs, `recover` settles nothing.** Its log decides as always. A lost child is restarted only if the parent has ceded, and a majority know that.
- **A lost parent takes its range back only after the split is ruled out,** in the child's log and then in the catalog's. Without either step the model fails.
- **The catalog goes first,** as it always did, and takes in the shards that no map has.
- **A child from the middle of its fill counts as no rows.** It stays closed until `--from` or `--empty`.
- **A log that contradicts the map halts,** and so does a child that cannot open. Claims catch most rollbacks, but a group can forget the last step of its split before anybody has a claim on it.

## What is left

If a child is lost entirely and its parent restarts from before the split, the parent has old rows of the child's range. They are dropped, and the child needs a snapshot.
The checkpoint of a half-filled child that no map has any more stays until its number is given out again.
If a parent's uncommitted cession turns up after its child was cancelled, the child halts, and `recover` must run twice.
