# 0020: Row lifetimes

> **Partly superseded** by [3030](3030-sweeps-lag-behind-waiting-pushes.md) for when rows expire, and by [1720](1720-altering-a-table.md), since a definition can now change.

A table fed by a live stream grows for ever, mostly with IDs seen once. It needs admission, expiry and deletion. The
constraint comes from [copies](0006-copies-outside-raft.md): their pieces are cut at different places in the log, so what
an entry does to a row may depend only on the entry, the replicated state, and that row's own piece.

The options below were weighed on paper. Only the chosen ones were built.

## Admission

| option | why not |
|---|---|
| a count-min sketch or counting Bloom filter | an ID's counters lie in other pieces, with other stamps; it fills up on an endless stream |
| admit at random with chance 1/n | no memory, but it is not "after n pushes" |
| a count in the index's slot | 20 to 40 bytes an ID, and no bound |

Chosen: a fixed array of buckets, picked by the leading bits of the same hash that orders rows. A bucket is one cache
line of 16 entries, each a 24-bit fingerprint and an 8-bit count, in order of last push. Pieces of such a table end only
where buckets do. The price is a size to choose, 4 MiB a shard by default.

## Expiry

Writing the leader's elapsed time into the log looks enough, and is not. A leader that wakes from a pause can log a push
and then "ten seconds have passed", and the row expires at once. So the shard's age only ever rises by one, at least a
second after the last rise or the election. It can run slow but never fast, which is the side to err on. The range to
sweep is a function of the age, so a new leader needs no cursor. A second's range is split into up to 32 entries of
about 4,096 rows.

## Memory

A free list would let only the same table reuse the memory, so a node at its limit would stay there or lie about it.
Moving the last record into each hole needs the record's ID, 8 more bytes in every table. Instead each deletion pays for
a walk over a little of the index, which moves late records into holes and merges sparse segments; the slab then returns
pages. Deleting 99% of 600,000 rows leaves under a thirtieth of the memory.

Other tables pay nothing that shows. `row_cost`, 2 million rows, median of 5 alternating runs on a busy machine:

| | bytes a row | create | gather | update |
|---|---|---|---|---|
| before | 290 | 364 ns | 88 ns | 102 ns |
| after | 290 | 369 ns | 82 ns | 95 ns |

## Can the tests fail?

Every third seed of the simulator runs trials against a model of the rules. Bugs planted by hand, over 300 such seeds:

| bug | seeds that fail |
|---|---|
| a restored replica forgets the shard's age | 136 |
| rows expire a second early | 244 |
| a copy drops the counts | 228 |
| a deletion keeps the count | 189 |
| a sweep ignores the stamps of pieces | 0 |

The last was a wrong guess: it is no bug. A row in a newer piece has either survived that very sweep or been pushed since.
The simulator has too few IDs to overflow a bucket; the table's own tests do that, during a copy.

## The learning rate

It lives in the catalog beside the definition, which never changes, so a restarted worker still matches. A change names
the table's version that it replaces; otherwise a late copy of it could undo the next one.

FBGEMM disagreed with our weight decay, until it turned out that its CPU kernel gives the same result in all three of the
modes tried, with or without decay. That test adds the decay to its gradient by hand.
