# 0035: No copy of a push until the last one has arrived

> **Superseded** by [4340](4340-a-late-request-costs-the-same.md). One rule for a late push replaced the proof of delivery.

**Problem.** Workers whose machine could not send fast enough did not recover ([034](../measurements/0034-thirty-four-machines.md)). An
unanswered push was sent again after at most 4 s, even if the last copy was still queued on that machine.

**Options.**

1. *Wait longer* (`0dcdc9e`). It is as slow to resend a push that really was lost, and failed the simulator's seed 3022.
2. *Have the driver report an empty outbox and socket.* Not built: it needs a system call for each look, and the simulator
   would not run that code.
3. *Number the probes.* Chosen. A late push already causes probes, and a connection keeps its order. So the answer to a probe
   sent after the push shows that the node has read the push. Only then can it time out, and it gets at least half the usual
   wait from there, or each push would be copied just as it arrived. No message is added or changed. A new leader, a broken
   connection, a decline and a silent relay start a new round at once, as before.

**Measured** in network namespaces on one machine that had other work: 21 nodes, and workers behind a 60 Mbit/s uplink (`tc tbf`)
who offer it two to three times that, a step every 8 s for 20 s. Three alternating runs each. The times include the final checks.

| | | parts sent again | MB sent | seconds |
|---|---|--:|--:|--:|
| 250 workers, 4,096 IDs, the link queues 400 MB | before | 22,252, 22,082, 23,662 | 1,214, 1,214, 1,244 | 167, 167, 171, and gave up |
| | after | 3,317, 1,994, 1,785 | 596, 557, 552 | 85, 79, 78 |
| 16 workers, 65,536 IDs, the link queues 4 MB | before | 687, 716, 754 | 438, 451, 447 | 63, 66, 64 |
| | after | 14, 21, 14 | 335, 328, 335 | 50, 49, 49 |

Before, the 250 workers still had pushes unanswered two minutes after their last step. After, every push was saved. Many steps
fail either way, since the link is too slow. With a leader paused, killed or cut off (one run each), the longest step wait was
14 to 24 ms against 18 to 28, and the longest acknowledgement 461 to 550 ms against 455 to 535. 20,000 seeds pass. It has not run
on separate machines, where the workers were short of CPU too.

**What failed, and is open.**

- *Connections that the kernel ends.* One whose bytes go unconfirmed for 5 s is closed, and its pushes must be sent again. That
  is most of what remains: with 120 s in place of 5, one run had 134 parts sent again. It matters more on a link that drops.
  With 250 workers and a queue of 1 MB, this change only took 52,363 parts to 44,332, and 99 s to 92. With 120 s it was 21
  parts, but 123 s. The 5 s stay, because they bound how long a healed partition goes unnoticed.
- *The same rule for pulls* gained nothing, and was not kept. Behind a downlink of 150 Mbit/s, a part had 0.85 extra copies with
  it and 0.88 without; at 240 and 400 Mbit/s it had more with it (one run each). Behind a slow link every node looks silent, so
  the copies probably go to *other* replicas. They stop at the pull's deadline, so those runs ended on time. But they can double the
  rows that an overloaded worker is sent.

**Guessed wrong.** That the timer was the only source of copies.
