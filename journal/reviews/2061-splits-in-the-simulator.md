# 2061: Splits in the simulator

**Problem.** The model leaves out the fill, tables, cuts, second splits and all real code. The simulator had those, but its oracles took the shards for fixed.

## Design

`--splits` is no run of its own. Each seed picks the plain nemesis, writers, rollbacks, turnover, lasting faults, upgrades, evictions or alterations, and the operator keeps asking for more shards. A quarter of the seeds are disasters at some step of a split, followed by `recover`.

- **The checker is unchanged.** It needs lanes of rows that one shard orders. We could have cut them by the boundaries afterwards, which needs an outcome for each row. Instead the oracle rows lie in 14 bands of hashes, each so narrow that no boundary falls into it.
- **The nemesis starts a split and waits for one of seven steps,** because most last about a millisecond. It counts each of 11 kinds of fault at each step. In 4,000 seeds every pair was hit: the rarest 4 times, and the median 45. A run of that size fails if one is missed.
- **`recover` excuses only the ranges in its plan,** and even they must keep the pushes that every disk had.

## Planted flaws

We planted 14 flaws in the real code, one at a time.

| flaw | first failing seed |
|---|--:|
| pulls ignore epochs | 1 |
| the seal takes pushes | 0 |
| the last round precedes the seal | 0 |
| sessions stay behind | 3 |
| writers stay behind | 8 |
| the grace outlasts the lease | 10 |
| the grace outlasts the purge | 6 |
| the catalog abandons a child by itself | 18 |
| `recover` goes by the map alone | 168 |
| rows are purged under a cut | 238 |
| the child opens on a mere commit | none of 250, then 1 |
| the parent cedes without all the child's voters | none of 250, then 0 |
| the child is a second older | none of 250, then 0 |
| `recover` rules no split out | none of 250, then 7 |

The last four harm a worker only if more goes wrong at the right moment. So the referee now checks those rules themselves.

## What it found

- **A row expired early.** A child counted a second as soon as it opened, though its parent had just counted one.
- **A child that `recover` had opened saved nothing for ever.** It was recorded only with a majority, and rebuilt only once recorded.
- **With disk durability, no checkpoint had a new child's rows.** The rule for memory mode now holds in both.
- **A push's report could say "saved" of a half that was in doubt,** after `recover` had undone a split.
- **Splits that never ended.** A child was called off before its first election, or got the changes too slowly.

Five more failures were faults of the new oracles. For example, they missed a cession that only followers had applied.
A fill begins again whenever a table's layout changes, so these runs stop altering tables when the faults end.

## Still open

A majority of a parent can go back, and the parent be split before any claim exposes that. It halts at the first claim, but its child serves on without the lost pushes, even to the worker that made them. One seed in 4,000 showed it.
We weighed two cures that store nothing, and built neither.

- A worker could show its claim to the parent before it reads from the child. A parent without a majority would then stop a sound child, inside the fault model. With a timeout instead, the hole stays.
- The catalog could halt a halted parent's children. The worker whose claim halts the parent reads the child in the same step, so that comes too late. It would also halt sound children of a parent that went back after the split.

The better cure is for the child to inherit the parent's lineage, and to judge claims that were signed for its ancestors. That changes the stored state, and came later ([3604](../bugs/3604-a-split-passed-a-rollback-on.md)).
