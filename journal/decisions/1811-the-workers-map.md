# 1811: Workers get a map of their own

## The problem

Workers decoded the whole `ClusterMap`, and ran the catalog's `edit` on its deltas. Any new field or rule in a later release would have stopped every
worker of the earlier one. They were also sent every team's tables.

## Options

| how a worker catches up | verdict |
|---|---|
| Always the whole view | Too much: one `set_lr` would send it to thousands of workers. |
| Each node stamps a shard when its own copy changes | Wrong. A node can skip versions, and a shard that moved away and back in between looks unchanged to a worker that saw the middle. |
| Translate each change | Then a worker again needs a rule for each kind. |
| **The deltas only say what was touched, and the update lists present values** | Chosen. A whole view is the same message, with everything touched. |

The first three were only reasoned about. A new kind of change does not compile until it says what it touches. A test follows 2,000 random
deltas, and compares each result with the whole view.

With 1,536 nodes, 8,192 shards and names of about 28 bytes, the cluster's map has 1,800,654 bytes and a worker's 169,013. An update for one moved shard has 159.
Most of the gain is from spelling each address once. A node keeps the last whole view, since thousands of workers may start at once.

## What I had missed

`export` and `follow` passed the client's map to the admin library, so scans and cuts now take the worker's map too. A restore still reads the whole map and
the nodes' reports. So it needs a program of the cluster's level, and a worker of the release before gets an error that says so.
