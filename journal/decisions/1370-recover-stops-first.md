# 1370: `recover` stops a shard first, and chooses afterwards

> **Partly superseded** by [4220](4220-order-or-ask.md), which replaced the ranking of sources. `recover` still stops a shard before it chooses.

**The problem.** The plan chose a replica, and the others went on saving pushes until the roll call stopped them. If the chosen
one lagged by then, acknowledged pushes were lost on sound disks (1221). `recover-chosen-crashes` gave up 42 to 267 parts in
three runs of nine. A plain `recover` had the same gap, if a majority came and went between the plan and the roll call.

**Options.**

| | why not |
|---|---|
| A retiring voter names its last entry, and the chosen node refuses if it lacks that. | The node would need a second copy of the ranking, forks included. Where the two disagreed, `recover` would be refused for ever. |
| The command tells each node to retire. | It needs the roll call's guards a second time: objections, and requests that have waited in a socket. Every source would also be written out and loaded again. |
| **An order has steps:** `Stop` is the roll call alone, and `Begin` starts the history. | Chosen. Only this one was built. |

Between the two steps the command surveys the nodes (`admin/review.rs`). The chosen node does not retire, since nothing can be
saved without it once the others have. If another is better, that one gets `Stop` in its turn. The command waits for every node
that the plan counted on, and fails rather than go on without one. A `Begin` that comes promptly does not call the roll again,
so the usual cost is one survey.

**What I guessed wrong.** Choosing again did not look as if it needed a new ranking. But a retiring replica applies its whole
log. A deposed leader then counts pushes that were never committed, can have the most, and lacks those that its successor
acknowledged. A second `recover` after a killed one could already choose it. Now a retired replica or a checkpoint gives way to
a log of a later term, as in an election, unless the group has halted.

A checkpoint does not say whether its replica retired, and I did not change the format for that. So if a majority was rolled
back and elected a leader, nobody has noticed, and only a checkpoint has the lost pushes, the later term now wins. The plan
still lists that checkpoint as perhaps of another history. That case is outside the fault model, and the other is inside it.

**Tests.** `stories/reviews.rs`, `a_forced_order_keeps_the_pushes_that_its_node_has_missed_since_the_plan`, and
`test_recover_choices.py`. The scenarios `recover-chosen-crashes`, `recover-interrupted*` and `recover-doubled*` excuse no loss any more.

**What is left.** I also ran `recover-chosen-memory` without its excuse, on seed 688880. No acknowledged push was lost, but seven
pulls showed sums that the final rows lack. They were made just as the new history began. Its one replica had applied the
uncommitted end of its log, and then lost its memory before a second was built. Pulls would have to wait for a majority to prevent
that, and then could not be served at all while too few machines are left. So that scenario and `recover-chosen-destroyed` stay as they were.

**Results.** `recover-chosen-crashes` held in six of six runs, with no excuse. `moves-memory` now runs `recover` if its shards refuse at the
end. That happened in one of six runs, on seed 527678, and no acknowledged push was lost.
