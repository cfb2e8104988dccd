# 1841: A split is a handover between two ordinary groups

**Problem.** The number of shards must grow under load, with all four promises, and no range may ever have two owners or none. We modelled the split before building it. `crates/model` is that model, and its files open with the rules.

## The designs that were weighed

None was built, so these are arguments and not measurements.

| design | for | against |
|---|---|---|
| Divide the rows as one entry is applied. | It has no protocol at all. | Stripes follow another hash than routing, so a 10 GB shard would stand still for seconds. |
| Start the child from one replica, as `recover` does. | It reuses code. | Pushes wait until a second replica has been copied. |
| Each voter builds a local shadow of the child, and one entry forks the log. | Pushes never pause, and no rows cross the network. | A shadow is a new kind of replica, with its own rules for old disks, lost members and checkpoints. The parent's nodes need half a shard of room, so a full node cannot split. The child must then be copied to its new nodes anyway. |
| **Fill an ordinary group, and hand the range over.** | No rule inside a group changes. The child can be born on the new nodes, and takes no room on the old ones. A crash before the decision just abandons the attempt. | Pushes to the parent pause for about five commits. The rows go through the child's log. |

We chose the last. It is a two-phase commit that the parent's log decides: reserve, fill, seal, ready, **cede**, open, record, purge.
Pushes are asynchronous, so a pause of five turns should fit within a worker's window. Pulls do not pause: a sealed parent answers them, and a read lease from before the decision covers the old epoch until it runs out.

## The model

A group is its committed log, the entry that a majority know of, and the entry that every read lease includes. Messages arrive late, twice or never. In a *disaster*, any of the parent, the children and the catalog lose their majorities and any number of their last entries. `recover` runs beside everything else, and can be interrupted after any step.

Every state is checked for a second owner, a lost or repeated push, a stale answer from any leased replica, a needless refusal and a push past a writer's fence. From every state, one must be reachable in which the split is finished or abandoned and every call is answered.

| check | states | in `make test` |
|---|--:|---|
| two pushes in flight, one with an empty half | 42,957 | yes |
| a second process takes the writer's name | 193,659 | yes |
| two children and two seals | 191,704 | yes |
| a push and a disaster | 491,159 | yes |
| the second process repeats the batch | 4,464,737 | no |
| two pushes and a disaster | 13,518,455 | no |
| a push and two disasters | 3,322,310 | no |
| two children, two seals and two disasters | 5,981,210 | no |
| a push, two children, two seals and a disaster | 35,098,908 | no |

Each of 22 rules was also left out in turn, and each time the expected check failed.

## What the model found

The handover and the workers' rules held as first written. Three rules of `recover` did not.

1. **It dropped a reservation that the catalog had made while it ran.** The child lived on and finished a split of which the map knew nothing. `recover` now settles only the children that existed when it began.
2. **It opened a child because the running parent's log had ceded,** though no majority knew that yet. A parent's replica could still get a lease for the old epoch, and missed the child's pushes. `recover` must read a running group through a barrier. This needs two pushes to show, so the small bounds had passed.
3. **It restarted the parent before the child.** A late report made the catalog record the split, and the parent purged the rows from which the child was about to be refilled. Children are now restarted first. This needs two disasters.

Two more failures were faults of the check itself. When a disaster leaves no trace of the decision, the split is undone, and the half loses what the *parent* has lost. The check forgot those losses after a purge, and between two disasters. So `recover` may discard a ready child that has more than the parent's survivor. Its plan shows that as the parent's loss.

## What the model leaves to the builder

- An epoch must never name two ranges, even after the catalog is rolled back. In the model it *is* the range.
- A worker goes back to the whole range only for a newer view, never for a late one.
- Sessions are ordered by log index, and the child's indexes start anew. Inherited sessions must not collide with the child's own.
- Changes to tables, cuts and sweeps must wait while the parent is sealed, as pushes do. Ages, admission counts and capacities go with the rows.
- The rounds of copying before the seal must carry deletions, and must have converged before the parent seals.
- A seal needs a short deadline, after which the parent lifts it.
- `recover` must know every child that could still run. The model assumes that it finds them in the maps and on the disks of the nodes that it reaches.

## Gaps that a reviewer found

- No check combines writers with a disaster, and any disaster excuses a broken fence and a push in doubt. So writers across `recover` are unchecked.
- An abandoned split counts as settled. Only the traces of the flaws show that one can finish.
- The first and third rules that the model found have no flaw of their own.
