# Journal

The journal says why embedps is built as it is, with the options that were tried, their numbers, and the guesses that were wrong.
An entry describes the program as it was on that day. [The docs](../docs/index.md) say what holds now.

## Twenty decisions that still hold

Read these first, after the [architecture](../docs/architecture.md). Where a later entry has changed a detail, a note under the title says so.

### Keeping pushes safe

| Decision | In one sentence |
|---|---|
| [0001: Each shard is a Raft group](decisions/0001-consensus-library.md) | The raft-rs library sees only terms and indexes, so it never copies a gradient, and it runs in the simulator. |
| [0002: A node has one log of our own](decisions/0002-log.md) | All its shards share that log, because a library would have cost half a core at our rates. |
| [0004: Sessions apply each push exactly once](decisions/0004-exactly-once.md) | A shard takes a client's push n + 1 only after push n, so a retry is recognized however late it comes. |
| [0085: Named writers survive a restart](decisions/0085-writers.md) | Each shard stores a writer's next batch number, so a replayed batch counts once. |
| [0003: Any replica answers pulls](decisions/0003-reads-without-a-leader.md) | It needs only a recent answer from a majority, so reads go on while a leader is paused. |

### Surviving bad disks

| Decision | In one sentence |
|---|---|
| [0025: A disk that may be old does not vote](decisions/0025-lives.md) | After a reboot, a replica first asks the other voters, who remember whether it has run since. |
| [0044: A known loss halts the shard](decisions/0044-rollbacks.md) | Clients, replicas and the catalog remember committed positions, so a shard that was rolled back stops instead of serving old rows. |
| [4200: Files are erased only with proof](decisions/4200-erase-only-with-proof.md) | A node deletes a replica's files only if live members hold its last update, and otherwise sets them aside. |
| [4220: `recover` orders its sources by ancestry, or asks](decisions/4220-order-or-ask.md) | It starts from the copy that contains all others, and lets the operator choose if there is none. |

### Staying fast under load

| Decision | In one sentence |
|---|---|
| [0056: Nodes work in turns](decisions/0056-link.md) | Each turn is one disk sync and one frame to each peer, so packets and syncs do not grow with the number of workers. |
| [0066: A worker talks to one node of each replica set](decisions/0066-entry-node.md) | That node answers the pulls and forwards small pushes, which keeps a step's messages few in a large cluster. |
| [0059: A worker's lag is bounded in steps](decisions/0059-bounded-lag.md) | `push` waits after 16 unacknowledged pushes, because a model suffers from missed steps and not from their age. |
| [4340: A request costs a node the same however late it is](decisions/4340-a-late-request-costs-the-same.md) | The backlog waits at the workers, so retries cannot keep an overloaded node overloaded. |
| [4540: Work leaves a machine that falls behind](decisions/4540-the-slowest-machine.md) | Its pulls move first, then its leads, and then whole shards. |

### Changing a running cluster

| Decision | In one sentence |
|---|---|
| [0006: Replicas are copied outside Raft](decisions/0006-copies-outside-raft.md) | A new replica fetches rows in pieces while it applies the log, so a rebuild pauses nothing. |
| [1780: Every shard has a home in one replica set](decisions/1780-every-shard-has-a-home.md) | Every repair and move heads there, so each node keeps only a few partners. |
| [1841: A split is a handover between two ordinary groups](decisions/1841-a-split-is-a-handover-between-two-groups.md) | One entry in the parent's log decides it, so a range never has two owners. |
| [0087: A snapshot is a cut in each shard's log](decisions/0087-cuts.md) | Replicas put a row's old value aside before they change it, so training goes on. |
| [1812: Upgrades go by levels](decisions/1812-levels.md) | New nodes keep to the old protocol and formats until the operator finalizes, so an upgrade can be rolled back. |

### PyTorch

| Decision | In one sentence |
|---|---|
| [4300: One sealed parameter stands for a module's rows](decisions/4300-the-sealed-stand-in.md) | It supports a short list of operations and any other raises, so ordinary loops get PyTorch's result or an error. |

Three things were tried or weighed, and left out: a cache in the worker ([0013](decisions/0013-worker-cache.md)), merging different workers' gradients on the servers ([0015](decisions/0015-merging-gradients.md)), and cold rows on SSD ([5023](decisions/5023-no-tier-on-ssd.md)).

## All entries

Each folder has an index by subject.

| Folder | What an entry records |
|---|---|
| [decisions/](decisions/README.md) | One design decision: the problem, the options and the choice. |
| [measurements/](measurements/README.md) | A series of runs, and what it showed. |
| [reviews/](reviews/README.md) | A check of finished work: a second reading, an attempt to break it, or a check of the promises. |
| [bugs/](bugs/README.md) | One bug: how it was found, its cause and its fix. |
| [patches/](patches/README.md) | Code that was tried and not merged. |

All folders share one series of four-digit numbers. A higher number is usually later. Comments and older entries
leave out leading zeros, so to find "journal 095", run `ls journal/*/0095-*`.

To add an entry, take a new number, and add a line to its folder's index. If it replaces a decision, say so under that decision's title.
