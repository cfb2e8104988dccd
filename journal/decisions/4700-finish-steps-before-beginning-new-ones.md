# 4700: An overloaded set finishes steps before it begins new ones

[4660](../measurements/4660-the-overload-targets-measured.md) left two questions open. Why does a set save only a third of its capacity for a minute after 3,000 workers have started?
And why does it save three quarters under overload, with all its cores busy?

## How we found the causes

We captured the packets inside the rig's network namespace, and sorted them by their first bytes. On the rig a packet costs a server 150 µs.
**A small request costs four packets,** since a late node confirms it before it answers, and so does the client with the answer. That is a twelfth of a saved part's packets.

In a start at 80%, these were sent in the first 48 s, with the checked build. The last column is after the change.

| requests | needed | before | after |
|---|--:|--:|--:|
| for the map | 3,000 | 21,200 | 11,200 |
| who leads the catalog | 0 | 23,700 | 4,900 |
| pulses behind unread requests | 0 | 5,900 | 4 |
| cancelled copies of pulls | 0 | 1,560 | under 200 |

1. **The catalog's callers searched for a leader that was only busy.** All 3,000 open two tables at one node. Each call that had waited for three seconds probed all
   members, fetched the map, and sent a copy after six. That made the catalog later still, and the first pull came after 20 s. The rule of 4340 had never reached `asking.rs`.
2. **Workers pulled up to two steps ahead of their pushes.** At 200%, the set served 2.3 pulls for each part that it saved, and a pull is a quarter of a step's cost.
3. **Every late push cost eight to twelve packets in questions.** A second question went to a follower after six seconds, for the sake of nodes of 0.4.0, and a third to the leader after 30 s. A real turn takes 46 s.
4. **Each connection had a pulse every 45 s, even while it was in use.** A job's connections are made together, so their pulses came together, and took a tenth of those ten seconds.
5. **Pulls were sent round the members.** This showed only in starts in which a lead had moved, and was the worst. A pull waited in a line, was redirected at its turn, and joined the next line.
   A node remembered a redirect for three seconds, which is less than such a wait. One start had 72,700 declines and 59,500 notices for some 14,000 parts, and saved under half of the capacity for as long as it lasted.

The quicker shards did run ahead of the slowest, as 4620 had guessed, but on the rig's equal servers that was the least of the causes.

## What was built

- A crowd's call to a leader asks one follower once, and is otherwise left alone for half a turn.
- A trainer's pull is held at the worker while its pushes wait in a long line.
- The second question goes only to nodes of 0.4.0, and the third comes after two turns. A call that outwaits its timeout probes the leader itself, so a hung leader no longer passes for a busy one.
  The price is that a worker which waits in no call notices a lost push, or a hung leader that no follower replaces, 30 s later among 3,000.
- Pulses only fill gaps, and after a pause a connection asks the kernel to let confirmations travel with replies.
- Busy members tell each other how long their lines are, and one that is ahead grants one push at a time.
- Only a pull's first copy is redirected, and only on arrival. The nodes' memory of redirects is gone.
- The wait in a line no longer counts as a pull's usual latency. That was why 4520's story failed: after some slow pulls, a worker gave a stopped node more than its whole timeout before the first probe.

## What real machines added

When 3,000 workers started at once on 153 servers, 2,269 first pulls failed at their timeout. The workers' own machines were fully busy for 35 s, with 90 MB unread in their sockets, while the servers were two thirds busy.
Each client took its own lateness for the servers', and its hedges and probes doubled its packets. Most of the errors that we read named only a few shards. The rig cannot show this, since its workers are quick and have three parts.

So a default timeout now begins anew with each shard's rows, and a crowd's first pull is left alone until a period has passed without any. Only a test of the client's core shows that so far.

## Figures

These are of a release build of b962f22c, with ten rigs side by side on a machine that ran nothing else. **Each is one run,** where the targets ask for three. The old figures are those of 4660.
No step failed, and all runs kept the promises. [Three runs of the final code](../measurements/4710-the-overload-targets-three-times.md) saved less.

| | before | after |
|---|--:|--:|
| saved at 110% | 88 to 89% | 94% |
| with twelve shards | 74 to 78% | 91% |
| at 200% | 73 to 74% | 92% |
| at 1,000% | 74 to 76% | 90% |
| a dip's backlog is gone after | over 85 s | 50 s |
| the slowest push after a kill | 1.5 to 2.1 s | 0.5 s |
| and during a pause | 2.6 to 3.2 s | **1.3 s** |
| a start, in seconds 23 to 46 | 31 to 48% | **43 and 53%** |
| and from second 40 to 80 | 32 to 70% | 90 and 95% |
| 3,000 steps are saved after | 97 s or more | 80 and 83 s |

The checked build on a machine full of compilers gave worse and wider figures. 200% saved 93 and 91%, and 1,000% saved 89, 90 and 91%. Twelve shards saved 87 and 88%, once with four elections.
A kill cost 0.8 s and a pause 0.9 s. Four starts saved 57, 49, 31 and 15% in seconds 23 to 46. In the last, a leader was voted out during the handshakes, and each later move of that lead cost thousands of offers and questions.
Two more, on the final code and with the real cores 82% busy, saved 36 and 20%.
We did not measure the changes one by one. The packets above are the only evidence for each, and keeping abreast has none of its own. The long waits after a failover were probably the pulses: in the one old run that we captured, they fell in the same seconds.

600 workers of 0.4.0 went on against the new nodes at 110%, with no failed step. Thirty workers saved 97 and 100% beside 96 and 97% for the code before, and 79% in one run whose servers lacked real CPU. They were not timed against 0.4.0 again. Of the client's new rules, only the renewed timeout, the latency and the kernel's confirmations apply to them.

## Still open

- **A start misses the rig's bar of 72%.** Handshakes and tables take 12 s, and then all first pulls and sessions go ahead of most pushes. A bound on the pulls' share would have to be so low that it also acts at 110%, and on readers.
  Each worker still asks three seeds for the map.
- **One controller for each connection was not built.** `budget.rs`, `backoff.rs`, `crowd.rs`, `pace.rs` and `overdue.rs` remain, and so do rare probes and resends on a live connection. The simulator drops any message, so they cannot go until it models connections.
- A pull in the line of a paused node still waits for up to 12 s.
- The catalog's callers and the pulses have no story in the simulator. The first have a test of the client's core, and the pulses have none.

## Other ways to keep pulls from running ahead

- **A node could hold a client's pull until it has granted that client's offers.** That needs a notice every ten seconds, which is about a tenth of a step's packets.
- **A node could serve all pushes before any pull.** That would starve readers and evaluation for the trainers' sake.
- **`push` could block until it is granted.** It would then wait after it has been admitted, and Ctrl-C would no longer mean that nothing was sent.

## Wrong guesses

- **A leader that was ahead first granted nothing, and named no backlog meanwhile.** Its partners then took it for idle and sent it their pulls, and the roles swapped every few seconds.
  One start had 35,000 redirects and as many notices, cores that were 84 to 95% busy, and 50% saved for a minute. Now only nodes that are all busy keep abreast, and none stops.
- **A pull was first held until a slow push was saved.** A worker whose own link is the limit would then no longer overlap its pulls and pushes. Only the wait for a grant counts now.
- **A held pull also waited for later pushes,** so another thread could starve it. A second reading found that.
- **A pull was first held for at most three quarters of its timeout.** At 200% the line is longer than that, and the pulls came in waves. The hold now lasts while the leader answers a probe every 21 s.
