# 2190: Small parts beside the floor, and the kept relay

**Problem.** On 48 one-core machines, parts of 242 rows kept a server 88% busy, and the floor's 46%. The target is 1.3 times the floor, for parts of 240 and of 880 rows.

**Result.** Bytes are now 1.03 times the floor's, and packets 1.15 and 1.08 times. **In CPU the target is missed:** between machines a server still takes 1.6 times the floor.

## The account

One replica set ran in three network namespaces, with an MTU of 60,000 and no segmentation offload, on a busy Zen 5. 24 workers offered each server 56,000 rows a second, on disk.
They chose their ways as they do among many sets. Each line is one run, with a server's figures for a second, from `ss -ti`. Bare acknowledgements are in brackets.

| 240 rows in a part | MB | packets | with workers | for entries | for notes | CPU, % |
|---|--:|--:|--:|--:|--:|--:|
| the floor | 88.6 | 2,461 | 699 (366) | 1,092 (302) | | 9.4 |
| the floor with rows and our protocol | 88.8 | 2,657 | 777 (378) | 1,200 (302) | | 14.0 |
| each part to its leader | 91.6 | 3,288 | 1,065 (569) | 1,198 (350) | 68 (38) | 28.3 |
| **before:** relayed up to 64 KiB | 102.5 | 3,260 | 913 (432) | 1,371 (358) | 146 (38) | 27.7 |
| the same, kept | 91.6 | 3,035 | 920 (445) | 1,202 (335) | 95 (38) | 27.2 |
| all relayed | 111.9 | 3,261 | 775 (358) | 1,519 (402) | 168 (38) | 27.7 |
| **now:** all relayed and kept | 91.6 | 2,823 | 778 (373) | 1,199 (326) | 110 (38) | 25.7 |

| 880 rows | MB | packets | CPU, % |
|---|--:|--:|--:|
| the floor, and with rows and our protocol | 88.5, 88.8 | 2,230, 2,277 | 8.6, 13.2 |
| **before and now:** each part to its leader | 88.1 | 2,405 | 22.8 |
| all relayed and kept | 88.2 | 2,425 | 23.6 |

So the old relay saved nothing at this size: the bytes that went back to the entry node took as many packets as it spared the workers. And 240 rows lay on its bound, so half of the steps went directly.

## Choices

- **The kept relay** (`link/kept.rs`). An append names a payload that its receiver has relayed. The link takes it out before it measures the note, which the patch of [1751](1751-where-a-small-step-goes.md) did afterwards.
  The story that this patch broke fails without it too, on one seed of 24, and with it on none. [2191](../bugs/2191-a-slow-voter-beat-the-quick-one.md) fixes the cause.
- **Parts of up to 128 KiB are relayed,** from 16 sets on. At 240 rows that moves the median acknowledgement from 29 to 47 ms.
  On 39 machines, which are 13 sets, forcing it took a server from 2,545 to 2,270 packets and from 70 to 66% busy, where the floor had 2,030 and 41%. Waits were no better, and beside saturated leaders 1,435 pushes were sent again in place of 16. So the bound for fewer sets stays.
- **Notes still ride behind 256 KiB at most.** With 1 MiB there were 2,696 packets here, but no fewer between machines.
- **A small node keeps one connection for entries.** Three one-core machines carried 72, 65 and 70 thousand rows a second each with one, and 84, 72 and 61 with four. Nodes of eight threads keep their four, which rests on `iperf3` alone ([1752](1752-large-servers.md)).

## What is left

| of a server's CPU, with 240 rows sent directly | % |
|---|--:|
| the log: writing and syncing 11, packing 3.5, the mark 4.4, the rest 3 | 22 |
| writing sockets 13, reading them 8, polling 5 | 26 |
| updating and gathering rows | 9 |
| checkpoints | 7 |
| the replicas' logic, with frames and requests | 15 |
| tasks, queues, codec and wake-ups | the rest |

The floor has no checksums, mark, checkpoints or screening. No single function stands out. A server wakes 700 times a second, and we guess that it finds its code out of the cache each time.

**Guessed wrong.** That bytes and packets explain the gap. They were about a third above the floor, and the CPU nearly twice.

**A review** found that a kept payload pinned its whole request, so small pushes with long heads could take 300 times the shelf's bound. An entry node now copies small payloads.
A leader's slice still pins its frame uncounted, for at most half a second.
