# 4781: A stored row takes 1,300 bytes of a machine, and unread bytes have a bound

## The problem

A row of 64 floats takes 290 bytes in each replica, but the sizing guide planned 1,875 for three. A node took 80% of its machine, and the guide filled 70% of that with rows of 315 bytes.
The fifth outside the limit was all that covered unread bytes in sockets, which had no bound: each client's buffer may grow to 6 or 32 MiB.

## Options

| Option | Verdict |
|---|---|
| Shrink the slack inside the limit, which is 1 GiB and a tenth | No. Workers and other nodes derive the largest push and the room for backups from it, so releases would disagree. It is also what a failure needs. |
| Raise the default limit | **Chosen:** 90% of a machine and 95% of a container, which has no operating system in it. At least 2 GiB or 256 MiB stay outside, so small ones keep their fifth. |
| Set `SO_RCVBUF` on every client's socket | No. It ends the kernel's tuning, and Linux caps it at about 400 KiB, which would slow a lone distant worker. |
| Leave a buffer to the kernel until it passes half of its client's share, and then lock its size | **Chosen.** Kernels before 5.14 lack that lock, and get `SO_RCVBUF` at that point. |

Clients share an eighth of the slack, and each has at least Linux's first 128 KiB. A buffer is checked after each request, so it can pass its share within one large request.
Unread bytes beyond that eighth at first counted against caches, cuts and new rows, down to an eighth of the slack. We took that back, since the node then declined the very pushes whose reading would free them.
In `test_a_node_gains_on_a_burst_of_larger_parts` it declined 7,400 to 13,700 of 144,000 parts, and 800 to 2,100 without the rule. We had first blamed the shared wake-ups of [4762](4762-what-a-part-still-costs.md), whose removal left it at 8,100 or more. The capped run below had the rule.
[4520](../decisions/4520-admission-of-pulls.md) shows why they must never make a node full.
Connections between nodes are bounded by their windows, as before.

## The result

By calculation, with rows at 85% of their room on a machine of 256 GB, a row takes 1,270 bytes, or 710 in float16. **Only float32 was run under a cap.**
A container of 8 GiB needs its rows at 90% of their room for that price, and one of 4 GiB cannot reach it: its fixed slack makes a row cost about 1,470 bytes when it is full.

`benchmarks/memory_cap.py --seconds 70` gave three nodes control groups of 8 GiB, and loaded 19.8 million rows, which is 1,300 bytes each. A hundred workers offered over ten times what the shared disk could save.
A snapshot was taken meanwhile, and then one node lost its disk. In one run, with [the patch for checkpoints](4780-the-tail-on-disk.md) that was not merged:

| | |
|---|---|
| kills, refusals and failed steps | none; the workers skipped the steps that were overdue |
| promises and replicas | kept, and identical |
| rows | 90% of their room |
| most resident memory | 68, 73 and 72% of the cap |
| the cluster was healthy again | within 52 s of the loss |

So a quarter of the cap was never used, and the slack inside the limit is the next thing to question.
