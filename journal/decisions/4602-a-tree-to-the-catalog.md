# 4602: A tree between the nodes and the catalog

Among 300 idle nodes, the seeds and the catalog's leader handled 860 to 900 packets a second, and the median node 101. [Among 513](../measurements/2551-the-largest-run.md) that was a fifth of a slow core.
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

## Results

These are packets a second among 300 idle processes on a quiet machine, from 25 to 40 s after `init`, in three alternating runs. The earlier build still had the connections of its start open then.

| | median node | seeds | catalog's leader | its followers | busiest other node |
|---|--:|--:|--:|--:|--:|
| before | 115 to 132 | 1,060 to 1,453 | 970 to 1,018 | 791 to 856 | 119 to 158 |
| after | 122 to 125 | 123 to 158 | 241 to 244 | 189 to 244 | 167 to 176 |

**The target of one and a half times the median is met by all but the catalog's five members,** which are at up to twice. That is the cost of their links to each other, as the followers show.
In the simulator, where the median node has 80 without pulses, no node exchanges over 14 with nodes outside its groups among 300, and 18 among 1,536.
Between 33 and about 250 nodes announcements come more often, and so does a gatherer's frame: among 66 processes the busiest seed was at 1.7 times the median.

Twice, 300 processes did not form a healthy cluster on a machine with over six runnable threads for each core. Their seeds did not answer in time. The earlier build was not tried there.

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
