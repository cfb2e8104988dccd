# 2000: The handover as it was built

**Problem.** [The model](1841-a-split-is-a-handover-between-two-groups.md) fixed the steps of a split. It left open how a child's group begins, what happens when a child dies before it owns anything, and how long pushes wait.

## Where the build departs from the model

Each change was put back into `crates/model` and checked there.

| the model had | the build has | why |
|---|---|---|
| A seal entry, and one that lifts it | The leader only stops admitting. `Cede` names the last entry, and counts only if it directly follows that. | Any entry that slips in lifts the seal, so safety does not depend on holding back every kind of entry. A new leader's first entry lifts it too. |
| The child cancels itself | Only the parent's log abandons an attempt, by renouncing the child. | A child that loses its majority while it is filled can log nothing. In memory mode two crashes do that, and no operator should be needed. |
| A ready child is cancelled when the seal is lifted | It goes back to filling. | One slow sync would have cost a whole new pass. |
| A purge entry | Ceded rows are invisible from `Cede` on, and each replica frees them by itself. | See [2001](2001-filling-a-child.md). |
| `recover` refills a lost child from its parent | The child says that it is ready only when *every* voter has the last bequest. | Any survivor then has all that the parent acknowledged. The price is that a split waits while one of the child's nodes is down. |

My first version of the last rule asked all voters only after the first pass. The model showed a loss: the child gets ready, loses its majority, and its late answer makes a healthy parent cede.
The voters must also have written a checkpoint, since the parent's next one will lack those rows.

## A child's birth

A voter that is created twice has forgotten its vote. As in `init`, only one process may found it: the voter's ID is a hash of the process that the catalog last heard.
The child's log starts 2³² entries above its parent's. Sessions and writers are ordered by index, so the inherited ones need no renumbering, and workers keep their session IDs.

## Which ranges

Halving 8 shards into 64 moves each row 1.5 times, and the first children are four times their final size. Giving away one eighth at a time moves 0.875 of the rows, each to its final place.
A shard that is to become more than eight is halved first, so that the halves can go on side by side. Ranges are never merged, so 8 into 12 leaves four shards twice as wide as the others.

## The pause

I had estimated ten turns of 15 ms for the three commits. So nodes ignore their rate of turns while one of those entries is under way. The leader holds pushes in line until the child is open, instead of declining them.
In the runs of 2001, with 168 handovers, pushes waited 5 to 56 ms, and 16 ms in the median. The pause without hurried turns was not measured.
