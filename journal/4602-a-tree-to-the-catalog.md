# 4602: A tree between the nodes and the catalog

Among 300 idle nodes, the seeds and the catalog's leader handled 860 to 900 packets a second, and the median node 101. [Among 513](2551-the-largest-run.md) that was a fifth of a slow core.
Two thirds were pulses on two connections from each node. Every change of a table, such as `set_lr`, also had the leader call each node and send it the map.

## Options

| option | verdict |
|---|---|
| Pulses ten times rarer | Tried earlier: 320 to 380 packets, and clients hung up on waiting pushes. |
| Close idle connections | Enough for the seeds, if nodes also call them less. The leader hears from each node every 5 s, and a new connection costs more than the pulses of 5 s. |
| Longer periods | Dead nodes would be found later. |
| One speaker for each replica set | Costs no new link, but only divides by three. |
| Gatherers that summarize | They would vouch for nodes, and the checks of old disks would rest on a third node's state. |
| **A tree that forwards** | Chosen. It needs no new message, since notes could already be forwarded round a cut link, and the leader judges and answers each as before. |

A child costs its parent about three packets a second for frames, and nearly three for pulses. So half of a median node's packets pay for six children, and four levels hold 1,554 nodes.
A node sends up four times in a period at most. The leader still decodes every node's announcement, which is 300 a second among 1,536.

## What keeps it as safe

- A note is late by at most three quarters of a period, 3.75 s, and so are a dead node's rebuild and the catalog's record of a shard's progress.
- A node without an answer announces directly the next time, so the tree can silence it for two periods of the four that count as down.
- A replica that awaits its record, a claim that may show a rollback, new members and fast growth all go directly.
- A node that knows no leader calls all the catalog's members itself, as before. The census depends on that, and so an outage of the catalog still costs its members a connection from each node.
- An empty seed listens for 2 s before `init` may use it, and used to hear some node's call in that time. Now two followers of the catalog call each seed every 1.5 s, and the other nodes take turns to look the seeds up.
- Workers wait for new tables, so a child that does not take such a map within 0.4 s is passed over.
- Level 2 has no tree, since a node of 0.4.0 would forward each note by itself.

## Workers

A worker sends the catalog nothing while it trains, and fetches a changed map from the node that first shows it. A map's version is the catalog's log index, which records of progress raise too, so a large step in it can be one change.
At its start a worker gets a map from the first address that it was given, and opens each table through the catalog's leader. That is once for each worker, and was left.

## Wrong guesses

- The catalog was taken to share one replica set. From 15 nodes on it has five members, and each has links to the other four. That costs them about twice a median node's packets at rest, whatever the size, and the tree cannot change it.
- The first count in the simulator passed with zero packets, because only a run with the codec counts them. Its control at level 2 showed that.
- The second subtracted an average cost for each link of a group, but that varies with the phases of two nodes' ticks. The test now counts the packets between nodes that share no group.
