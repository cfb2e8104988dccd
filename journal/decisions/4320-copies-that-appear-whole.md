# 4320: Copies that appear whole, and go with their source

## The problem

A trial as a user found three wrong answers behind `embedps follow`, each with a failing case.

- During a first copy, lookups succeeded and called trained IDs not found. The table had its name before it had its rows.
- After the documented clone and swap to a wider table, serving stayed stale for good. The log's advice, to drop the copy, led to the first bug.
- The default follower copied an experiment's clone into a serving node that was 60% full. The node then refused production's new rows,
  and went on refusing them after the clone was dropped at the source.

## Options

| | for | against |
|---|---|---|
| Stage the table, as a restore does | It is hidden, and gives way when a node is full. | It lasts for a lease, so a follower that restarts could lose hours of copying. No split begins beside it. It needs the secret. |
| A flag on the table that makes lookups fail | No rename. | New bytes in the map, a check on the read path, and no answer for a wider table. |
| **A draft under another name, then a rename or a swap** | No new bytes. It outlives the follower, and its bookmarks hold across the rename. | It shows in the list of tables. Open tables must be opened again after a swap. |

A table that keeps its definition is still replaced in place. That needs no second copy's memory, and open tables go on.

## Who may do it

I first assumed that the follower could rename. The docs give it a train token, which may not. Asking for the secret would have broken every
follower that keeps to the docs. The rename leaves the draft's name reserved for the copy, and that is a mark which only a follower's tables get. So nodes
let a train token rename a draft, and swap or drop a marked table, while it has never had a learning rate. Such a token could already delete each row.
Copies of earlier releases lack the mark. Nothing tells them from a user's table that a follower took over, so they are never dropped.

The swap is sent as an edit of the *old* copy's version. If somebody gives that a learning rate meanwhile, the swap does nothing.

## When a copy goes

"The source lacks the table" is not enough. It is also true of a table that the token cannot see, of another source's copy, in the gap of
`restore --drop-first`, and after a `recover` that has lost the table, when the copy may hold the last rows. Each is ruled out before a drop. For the last, a
record notes the history in which the source's catalog last had the table. Five seconds of grace let a drop and a new table of the same name keep the copy.

## Room

A full node refuses the rows of all tables. So a draft that needs more than one round first asks the nodes for their room, as an import does. If it does not
fit, or a push is refused all the same, it is dropped. It is tried again once it seems to fit, one such draft at a time, since two may each fit alone.

Not solved: a copy that is in place and then outgrows the destination still stops all copies. The follower cannot know which one matters, and dropping one that serves is worse.
A follower also still refuses its copy after a drop and a restore, which give the table a new origin and take its mark.
