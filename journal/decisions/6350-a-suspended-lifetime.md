# 6350: A suspended lifetime is a part of the definition

## The problem

After a `recover` that may have lost an `alter`, a table must delete no row, keep its ranks, and pass that on to its copies ([6351](../bugs/6351-an-unconfirmed-lifetime-lost-its-ranks.md)). I compared these by reading, and built only the last.

| Option | Verdict |
|---|---|
| `recover` refuses until the operator has confirmed each lifetime. | It asks for that decision in the middle of an outage, and stops every script with `--yes`. |
| The table keeps its bound, and refuses new rows. | It loses nothing, but stops the training of every full table. |
| A huge `max_rows` in the shard. | It takes 2 MB of pools for each table and replica, and the pools' clocks stop moving. Copies would not inherit it. |
| Turn the heats into ages, with an endless expiry. | It reads every row in one entry, and a later expiry would delete rows by those invented ages. |
| A list in the map, as in the first attempt. | Each way of copying a table would need its own way to pass it on. |
| **Two flags in the definition.** | Chosen. Snapshots, exports, clones and refills all carry the definition already. |

## The rules

- Each flag belongs to its setting, so an `alter` confirms just what it names. Definitions are compared without the flags, and workers of 0.5.0 get none.
- A confirmation counts as an alteration. A restore can then tell the operator's later choice from a namesake that a job has just created with its old definition, and takes only the first.
- The table has no reserved room, and counts as unbounded under a quota. Otherwise a team could forge the flag.
- No piece may part a pool, and a table that evicts nothing outgrows its pools. So the leader holds it at twice its rows whenever it has doubled, with the entry that a shrinking table uses. A refill does the same without a log. The confirmation then shrinks it in the usual steps.

## What it costs

A split waits while a table is held. A small cluster needs one `tables confirm` for each bounded table after it has lost a majority, and those tables grow until then.
Between a rollback and the `recover`, the old lifetime still applies, since no node knows of anything else.
