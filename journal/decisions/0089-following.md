# 0089: Changes are IDs in memory, and a follower keeps its place in its copy

## The problem

Serving needs the rows that training writes, within a second, in another cluster. Bytes must follow the rows changed, a read token must be
enough at the source, and a job that follows nothing must not pay.

## How the source knows what has changed

None of the first three was built.

| option | why not |
|---|---|
| Send the log, as a learner would get it | It holds gradients, so the copy would need the optimizer's state and the same shards. |
| Read the IDs back from the log | An expiry is a range of hashes there and names no ID, and memory mode has no log on disk. |
| A version in each row, as in Ekko | Every job pays for it, finding the changes takes a scan or an index of versions, and deletions need tombstones. |
| **A bounded list of the IDs that entries touch** | Chosen. It is a copy of eight bytes a row, made only for tables that somebody asks about. |

The list is no replicated state, because a read token writes to no log. So a reader asks the other voters too, now and then, and they have
the list when it needs them. Whatever the list does not reach is mended by one mechanism, starting over, which also serves the first copy,
`restore` and `recover`.

## Never an older row

The first plan was a barrier at the source when a follower takes over. That is not enough. With the early commit a follower of the shard applies an
entry before its leader knows that it is committed, so the dead process may have read and sent a row that the barrier does not cover. A barrier through the log
would do, but a read token may not write one. Instead the follower saves the claim of each page at the destination before it sends the rows. That costs one more
round trip in each round, and the same record carries the bookmark of the round before.

The record is a row of an ordinary table, two bytes to a float. A writer's position would have been neater, but it is one number, and a place
is one bookmark for each shard of the source. The fence is the writers' own.

## Rows that have vanished

The clusters hash with different seeds, so their ranges cannot be compared. A set of all IDs in the follower would not be bounded. So the copy is
listed, and its IDs ride along with the requests for changes. The answers delete those without a row, in the order of the source's log.

## What failed

- The first version saved a round's bookmarks only with the next round's claims. A follower that was killed just after its first copy therefore copied
  everything again. It now saves them as soon as it has caught up.
- A follower that started right after a `recover` at the destination called itself level, though a shard there was empty. It had compared its records with the
  map, and a recovered shard serves before the map knows. It now asks every shard for its history when it starts.

## What it measured

`benchmarks/follow.py --rows 2000000 --period 105ms --pairs 8 --seconds 15`, three times on an idle 32-core EPYC, with the following code of 1efae1c:

| run | visible, p50 / p99 / longest | source's CPU a row, median of 8 pairs of windows |
|---|---|---|
| 1 | 291 / 540 / 562 ms | +8.0% |
| 2 | 290 / 534 / 544 ms | +8.9% |
| 3 | 294 / 536 / 549 ms | +7.0% |

The aim of 1 s is met, and that of 5% is not, counting the source's nodes alone and not the workers. They spend about 2,250 ns on a row without a
follower, and about 170 ns more with one. The windows without it have it stopped, so both include the keeping of IDs.

The guess was that repeats would make it cheap. But at this load half a second holds few: 72% of the pushed rows are still sent. A profile shows the misses in the
index and the records, and the copy into the socket, and nothing else of size. So this is about the price of one more pull, and only a longer interval or fewer
bytes could lower it much. Neither was measured, and neither was the table of 16 million rows.
