# 0008: Every bug found, and what found it

Bugs in code that had been committed, by the method that found them. Those that could give a wrong answer are marked.

## The simulator

| what happened | the fix |
|---|---|
| **Wrong answer.** A catalog had grown from one voter to three. One was rebooted on a disk from when it was alone, and elected itself. | It knows of nobody to ask, so this is a documented edge. A sole voter now listens for an election timeout first, and peers correct a stale membership. With more than one replica a shard, it now waits (025). |
| A checkpoint was finished before the record that restarted the log was synced. After a crash the log had a gap. | Finish waits for that record, and loading checks for the gap. |
| With a small log cache a copy started over for ever: its source dropped entries between two requests. | The newest entries are always kept for a replica that answers. |
| A voter dropped its rows to copy from entry 7, and the leader died. The third had entry 7, but did not know it was committed, and could not be elected without the copier. | The request for a copy says what is committed. |
| A whole copy waited to be level with its source, while its own entries filled the log. | It joins as soon as its checkpoint is written. |
| Followers whose logs were full of an old term's entries refused those that would have committed them. | A full log still accepts a new leader's first entries. |
| A recovering replica's floor outlived the only log that reached it (007). | The floor follows its witness. |
| A sole voter had heard that its predecessor was removed, but not of the commit, and waited for that vote. | A membership carries its entry's position, which proves the commit. |
| A silent voter was removed before its successor was promoted. Two losses then took the majority of four. | Promote first, unless the voter is lost. |
| A late "I am stuck" got a sound voter removed, just as the third was damaged. | It must be said for an election timeout, and counts only with more than three voters. |
| That fix kept a *learner* that had rebooted during its copy for ever, and the shard at two replicas. | A stuck learner is always replaced. |
| A rolled-back replica counted a rolled-back *former* member towards a forgetful majority, and never recovered. | Only present voters count. |
| A voter that copied in place stalled for ever at its node's memory limit, and one more restart took the majority. | Voters finish their copy, limit or not. |
| A repair that was aimed at a node at its memory limit waited for it. That it would go on waiting beside an empty node came from reading the planner; in the seed, balancing happened to free the node. | A shard that is short of a voter is aimed elsewhere. Only a unit test holds this. |
| A leader committed a voter's removal, told it so, and lost its disk. The voter deleted itself. The other two had not heard of the commit, and were two of four for ever. | A removed replica is told only once a majority of the new voters know. |
| A map arrived between giving up a damaged replica and burying it, and its meta was written again. After a restart it could have come back without its log. | Nothing is written for a replica that has ended. |
| The catalog moved between two equally good nodes for ever. The planner called off a move that it did not yet know had ended. | It calls one off only for a better node. |
| All `--join` nodes came back empty, and nobody ever spoke to them. | Nodes keep announcing themselves to their seeds. |
| After `recover` moved the catalog, idle nodes kept announcing to the dead, and were declared dead. | The catalog calls on nodes that it has not heard. |

## Real processes

| what happened | the fix |
|---|---|
| With 48 shards a node in 256 MiB, the kernel killed two of three nodes: each shard's queues had a bound of their own. | They share one bound for the node. |
| `--log-limit 2MiB` left 79 MB on disk, because the log is freed in whole files. The simulator has no files. | Files are an eighth of the limit. |
| `pull_available` waited 2 s for each shard of the same dead nodes in turn. | They share one wait. |
| 3,000 clients kept a shard from ever serving: its freshness probes queued behind their sockets. | The control lane runs first. |
| With the disks full, a worker's error once said only "catching up": the answer to a probe had replaced the one that named the disk. | That answer names it too. |
| A pull addressed to the catalog got no final answer. A second `init` could not be told from other refusals. | Both are refused by name. |

## Fuzzers

| what happened | the fix |
|---|---|
| A vote that carried entries and won an election made the new leader panic. 88,000 runs found nothing, until forged messages were given terms and indexes near real ones. | Only an append's entries count. |
| A map that named one node twice in a target made the planner panic. | The planner takes any map. |
| A pull that waited for the highest possible index overflowed a sum, which a debug build takes for a panic. | The sum saturates. |

## An independent check

Someone who had not seen the code listed the documents' promises, and held real clusters to them through about 350 random
faults and many chosen ones. The random faults broke nothing. The chosen ones found these.

| what happened | the fix |
|---|---|
| **Wrong answer.** A node was moved to a copy of its folder, and later started on the former one. The mark was named after the folder's path, so each copy had its own, and the old one passed for current. It helped to elect a leader that lacked 10 acknowledged pushes. The simulator has no paths. | The mark is named after the address and the disk's ID. |
| **Wrong answer.** The same with `EMBEDPS_MARK_DIR` changed and changed back. The node that held the lost pushes then stayed "catching up", and logged nothing. | This stays, as a documented edge. Removing the mark at a graceful stop misses a crash, and peers cannot tell of a later life that they were down for. But a replica that hears of forgotten entries, or of two leaders in one term, now stops and says so (`amnesia.rs`). Closed since (025). |
| **Wrong answer.** The only replica's log lost its synced end, and the machine rebooted. It served 46 of 100 pushes. | A documented edge: those are the bytes of an old disk, and there is nobody to ask. |
| With a majority of the disks rolled back, `status` said "it mends itself" for ever, and `recover` blamed the sound disk. | Replicas report that they have lost writes. |
| In the first moments of such an outage `recover` found nothing to do, as the old leader still answered. The new tests found that. | In an unhealthy cluster it first waits 1.5 s. |
| The guarantees named two cases that need `recover`, and there were more. They promised service with any majority, even a rebooted one. | Corrected, with a test for each case. |
| A lone node with a damaged log advised `init`, and promised a rebuild from the others. `status` advised bringing back a node that was up. A log was said to break off and to go on at the same byte. | Each says what is the case. |
| With a read token, `drain` complained of the number of nodes, and `recover` succeeded in doing nothing. | Both check the role first. |

## Faults of the tests themselves

- The checker reported an invented value when a worker had never heard of a refusal. Its search was too narrow. It is still
  bounded, so a false alarm is possible, but no false pass.
- An oracle took a member that was added later for one that had been removed, in a group grown from one voter.
- The simulated operator expected full nodes in memory mode to be restarted where that could only lose data. It now drains
  or adds a node there, and nowhere else.
- The simulator expected a new node to join although every machine in its `--join` was destroyed. It is now restarted.
- An optimizer's test waited for its last push alone, and once read two rows on another shard just before their pushes.
- The floor's update loop compiled to scalar code, 105 ns a row against 70 for the same loop in C. That flattered every
  ratio to it.
- The test of the hard case still saw a refusal when we forged the mark on purpose. Connected workers wait for their own
  pushes, which hid that the shard was serving. It now asks as a new client too.

## The second independent check

A fresh checker attacked old folders again, in 12 scripted and 86 random variants, and found no broken promise inside the
fault model. It also followed the runbook, on five network namespaces, since no separate machines could be had.

| what happened | the fix |
|---|---|
| After a mark that was left behind had split a shard, and the holder of the lost pushes had restarted, `status` said to wait for ever. | Not detected. `status` now points to a section of the runbook that says how to tell, and what to do. |
| `status` says "healthy" for a moment between two batches of moves, which the runbook gave as the sign that growing is done. | The runbook gives another sign. Four smaller gaps in it were filled. |

## A check of faults during moves

| what happened | the fix |
|---|---|
| A new voter lost its replica while its promotion was only in the logs, and the other three rebooted. They rightly waited for its word. But they reported only the committed members, of whom none was missing, so `status` blamed the network and never named `recover`. The simulator's disasters strike settled groups, and its operator did not read `status`. | A replica reports whom its recovery waits for. `status`, the plan of `recover` and a worker's error name that node. The simulated operator now requires `status` to name `recover` for every group that needs it. On the disks of that run, `recover` lost no acknowledged push. |

## The check at 5e4ebda

It recorded 4.1 million pushes and 8.3 million pulls through about 3,700 faults, in 49 scenarios on one machine and two on seven VMs.
No answer was wrong. Six scenarios got stuck.

| what happened | the fix |
|---|---|
| With one replica a shard on three nodes, `drain` waited for ever for a catalog replica that had nowhere to go. | It refuses at once, and says why. |
| On links too slow for the load, replicas did not catch up, and after `recover` a shard stayed at one. | In part: see [036](../decisions/0036-lagging-replicas.md). |

The check was repeated twice after further fixes, with 22 more scenarios around `recover`; at bec2ba3 that was 73 scenarios, two of them
on seven VMs, 5.3 million pushes and 5,562 faults. No answer was wrong. Three scenarios failed:

| what happened | the fix |
|---|---|
| A node exited when it was restarted again and again on a full disk. The log keeps room for only a few starts. | It waits for room. |
| In two, on links too slow for the load, replicas stayed behind until it ended. | None: see [036](../decisions/0036-lagging-replicas.md). |

At 2df76a8, on a machine with four times as much work as cores, 71 of 74 scenarios held, and no answer was wrong. Two failed on those slow
links again. In the third, under very large pushes, `verify` gave up on two shards whose replicas were catching up.

## The checks at e83a660 and 240745b

Two fresh checkers recorded 7.9 and 7.3 million pushes under 6,544 and 5,944 faults, on one machine and on seven one-core VMs. Neither found a
wrong answer or a lost update. The first one's findings led to fixes in [038](../decisions/0038-congestion.md) and [039](../decisions/0039-slow-leaders.md). At 240745b, these stand:

| what happened | |
|---|---|
| Behind a leader's link of 3 Mbit/s a worker's push blocked for up to 9.4 s, and with nodes that kept freezing for 2.3 s. Four scenarios failed. | Not mended ([039](../decisions/0039-slow-leaders.md)). |
| In one of them 54 pushes were also turned away with no fault active, on a machine with four or five times more work than cores. | Not explained. It may be 038's slowing down. |
| A probe expected `close` to report doubt, and it reported, truthfully, a refusal. | The probe is too narrow. Its replacement is weaker in another way, so both are kept. |
| A window fills after one second on a slow link, where the docs said two. | The docs say so. |

## The check at ffb8630

It recorded 8.5 million pushes under 6,640 faults, on one machine and on VMs, and found no wrong answer. The four scenarios above now held
([039](../decisions/0039-slow-leaders.md), which also explains the 54 pushes). The probe of `close` was replaced by one that a second reader found as strict.
Six of twelve new scenarios, on slow networks, failed on time alone ([041](../decisions/0041-late-answers.md)).

The simulator then found two more bugs:

| seed | what happened | the fix |
|---|---|---|
| 63658 | A replica told a learner of its new life ([025](../decisions/0025-lives.md)) before it had synced that. After a power cut its sound disk looked stale. | It speaks of no life until it is synced, and every simulated run checks that. |
| 13407 | A follower takes an append whole, so one of the usual size took a small log far past its bound. | Appends shrink with the log. |

## The checks at 44e8a15

Two fresh checkers each wrote a harness of their own, and recorded 394,000 and 188,000 pushes under 1,241 and 456 faults, on one machine. Neither found a wrong
answer. Eight of their 135 scenarios failed on time alone, for four reasons:

| what happened | |
|---|---|
| A worker that could reach both followers, but not the leader, saved no push. | [043](../decisions/0043-detours.md) |
| Of 96 clients, some waited up to 16 s at a leader that was serving the rest. | [042](../decisions/0042-leeway.md) |
| Behind a leader's uplink of 3 Mbit/s, a push blocked for 12 s. | [039](../decisions/0039-slow-leaders.md) |
| At a round trip of 600 ms, a worker got no acknowledgement for 20 s. | [038](../decisions/0038-congestion.md) |

One more scenario was itself wrong: it waited for a `prefetch` without a timeout, in an outage without an end. A second reader found its replacement as strict.

## The checks at b9f6ec2 and dc45ae9

Two more checkers used the second of those harnesses, with scenarios of their own, on one machine and on seven one-core VMs. They recorded 284,000 and 299,000
pushes under 635 and 643 faults, and found no wrong answer. At b9f6ec2 one run of 65 failed: two clients of 96 waited 5.4 and 5.9 s after a kill
([042](../decisions/0042-leeway.md)). **At dc45ae9 all 69 held.** In that scenario the lead had then moved before the kill, so the checker added one that kills whoever leads: 2.5 s.

That harness does not check row lifetimes, TLS, export, full disks, clock faults, stale marks or regrowth after `recover`. Only the project's own tests held those on this commit.

## A newcomer's reading of the tests

| what was wrong | the fix |
|---|---|
| The attack on a node's files wrote its mark under another disk's name, so no disk was ever current, and one check never ran. | It must now meet all three verdicts on a disk. |
| Two oracles of the simulator cast values to integers, and took a served NaN for "unavailable". | They compare the floats. |
| The benchmark left the middle of a fault longer than 10 s out of every percentile. | It is counted. No published figure had such a fault. |

## The long runs

`embedps-sim --seeds 200000` simulates about 1,000 hours, and takes some ten minutes on 32 cores. No promise was broken in
any of these runs, inside the fault model.

| commit | seeds that failed |
|---|---|
| e313307 | Three did not converge. They led to the fixes for a removed voter and for a replica that had been given up, and to one change of the simulator. |
| f6c77c3 | One, 15305. The simulated operator insisted on giving up a node that had already left the map, which the real `recover` lets pass. The simulated one now does too, if the node is indeed gone (025). |
| 58d8687 | One of 150,000, 139994. A follower that had lost its appends was sent nothing for 14 heartbeats ([036](../decisions/0036-lagging-replicas.md)). |
| 3e0bb92 | One of 100,000, 80556. Two recovering voters waited for a removed one, and the only one who knew better did not lead ([037](../decisions/0037-bare-majorities.md)). |
| bec2ba3 | None of 200,000, and none of 100,000 with `--turnover`. |
| 3171ac2 | 34 of 60,000. Copies that had turned to a dead leader did not end ([038](../decisions/0038-congestion.md)). |
| 5655d72 | None of 200,000, and none of 100,000 with `--turnover`. |
| 240745b | None of 100,000, and none of 40,000 with `--turnover`. |
| ae17c26 | Two of 200,000, and none of 100,000 with `--turnover`. See below. |
| b9f6ec2 | None of 200,000, and none of 100,000 with `--turnover`. |
| dc45ae9 | None of 150,000, and none of 50,000 with `--turnover`. All 45 planted bugs were caught. |

**Seed 160386** was the client's. A connection that broke again and again had its whole window sent each time, which flooded a leader's log with repeats.
From the second break, one push now tests the way.

**Seed 184689 had two leaders in one term**, and no server can prevent it. Two nodes of three moved to other machines, and one of them was then drained.
Both returned to the marks that they had left, while the rest were down. To them that was a crash of two nodes, after which they must serve.
The simulator had counted only *present* members, and so took it for a minority. It no longer deals that, and a second reader agreed, after narrowing the rule.
[The guarantees](../../docs/limits.md#outside-the-fault-model) now name the case. It narrows the promise, since only one present member has an old disk.
