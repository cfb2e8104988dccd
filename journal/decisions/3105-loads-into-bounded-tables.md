# 3105: How a load keeps its rows under `max_rows`

## The problem

Each [pool](1690-eviction-by-pools.md) has a fixed part of `max_rows`. Another seed, other shards or wider rows deal the IDs out anew, so some pools of a nearly full table overflow.
Restores, clones, imports and `Table.load` all [succeeded without those rows](../bugs/3106-loads-that-evicted-their-rows.md).

## Options

| option | against |
|---|---|
| Count the evictions afterwards, and fail. | A table in use is 97% full, so its snapshot could never be restored into a new cluster. An import would fail after its harm. |
| A flat limit of 90%, as before. | Pools of 32 rows overflow far sooner, and a single pool only at 100%. |
| A restore raises `max_rows`. | It changes the definition, and again with each move. |
| **Staged tables let pools pass their part.** | It needs level 2, and the table can pass `max_rows` a little. |
| **Loads into live tables work out each pool's rows first.** | They read their IDs once more, and sometimes the table's. |

The last two were built, and the first remains as a check before staged tables go in place.

## Why replicas still agree

A pool used to be trimmed whenever it was too large. A replica that had got such a pool from a piece would then have trimmed it at its next entry, and the others not.
Now only the arrival of a new row from the log, or a new division, marks a pool. That depends on the pool alone.

A sparing assignment still trims a pool at eight standard deviations above its part, so chosen IDs cannot make a piece too large. Only staged tables take it, because their memory is counted row by row.
