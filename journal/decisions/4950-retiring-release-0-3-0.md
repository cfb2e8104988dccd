# 4950: Release 0.3.0 is refused, but level 1 still runs

A review counted about 400 lines that served only programs of 0.3.0, or clusters whose upgrade from it was never finalized.
They also left a second handshake in place, whose proofs covered nothing of the connection.

The difficulty is stored data. A folder of level 1, or of the formats 5 and 6, must open with this program alone.
Its log ends in entries of level 1, and only a running cluster can commit the entry that raises the level.
So some cluster of this program will always run at level 1, at least until `upgrade finalize`.

## The options

| option | result |
|---|---|
| Speak only the levels 2 and 3 | `check_levels` then refuses every folder of level 1. That breaks the promise. |
| Raise a folder to level 2 as it opens | A node learns the level from any frame. So one new node would finalize a mixed cluster of 0.3.0 and 0.4.0 and cut off its old nodes, where it should be refused and do no harm. The shards' own level would still lag until each leader has logged it, so the leaders' tests of the level would stay too. Not built. |
| Migrate folders offline | [4383](4383-level-3-keeps-level-1.md) has ruled that out. |
| **Refuse the old programs in the handshake, and let level 1 run among newer ones** | Chosen. |

## What went

- The handshake without a route. Both sides now refuse a greeting of level 1 before any proof.
- The forms of requests, declines and answers for a program of level 1, and the rule that kept its scans from a cluster that has been split.
- The client's forms for a catalog of level 1: a swap without a key, and a drop without a version. Both could hit the wrong table or count twice. They now ask for `upgrade finalize`.
- The client's knowledge of the active level, which only chose the form of a large deletion. At level 1 such a deletion now asks for `upgrade finalize` too.

That removes about 110 lines of product code and adds 60, far less than the review had hoped.

## How 0.3.0 is told

Its `connect` prints only its own texts, and ignores a refusal of its request for the map. Of those texts, only the one for another wire version needs no proof,
and ends the call at once. So the node answers with the next version, and the old program says to "run the same release of embedps on both".
The new side's error, in its log or its exception, names the step: upgrade to 0.4.0 and finalize.

I tried that once with a build of b4c82adb. One node of its cluster of three was restarted with 0.5.0, and both sides logged their refusal. An old worker that called it failed in 0.07 s,
and one that called another node went on. The node then rejoined with 0.3.0. After a stop, three nodes of 0.5.0 opened the folders and reached level 3 with the right row.

## What stayed, and why

| code | why |
|---|---|
| The level's branches in `machine`, the map and the writers, and the readers of old frames and manifests | They decide what stored entries do. |
| The leaders' tests of the level (`may_lag`, packed deletions, sparing assignments, shrinkings), and the checkpoint's old frame | They keep data of level 2 out of a folder whose floor is 1. The simulator also needs them to write logs of level 1, which are the only ones that it replays under faults. |
| The first layout, single fetches, and the relay's test of the level | A frame has the layout of the active level. Nodes and workers of 0.4.0 send the first one too. |
| The snapshot's form at level 1 | `recover --from` takes the lack of a catalog's version to mean that the writers' births are unknown. |
| A follower's handling of fewer pages than queries | Its comment blamed level 1, but every node answers only as many as fit. I nearly deleted it. |
