# 0096: The top rate, lone pushes and faults, measured again

**Method.** b37f62a and the code after [094](../decisions/0094-overload-is-not-slowness.md) took turns, three times each, on a quiet 32-core machine, with the commands of
[078](0078-what-the-redesign-measured.md). No run is left out, and all kept the promises. The newer code was a working state that differs from what landed: it
could save up six turns, not four, and it lacked two rules on delays that [then had to stay](../decisions/0095-what-could-go.md).

| times are in ms | | b37f62a | now |
|---|---|---|---|
| unpaced, in memory | million rows a second | 3.40 / 3.06 / 3.38 | 3.12 / 3.62 / 3.14 |
| | p99 acknowledgement | 1,701 / 378 / 311 | 66 / 53 / 63 |
| unpaced, on disk | million rows a second | 2.61 / 2.30 / 1.91 | 1.97 / 2.16 / 2.37 |
| | p99 acknowledgement | 525 / 401 / 1,437 | 144 / 128 / 171 |
| both | elections | 0 | 0 |
| 40 lone pushes, six runs | median acknowledgement | 2.2 to 2.5 | 2.2 to 2.7 |
| | longest | 3.0 to 3.5 | **4.0 to 19** |
| 96 workers, at about four times the top rate | worst served worker, over the median | | 1.00 / 0.94 / 0.94 |

    embedps bench --rows 2000000 --warmup 1s --seconds 6 --workers 96 --drop-overdue    # the last row

By the medians the top rate is 7% lower in memory and 6% on disk, where it was 23% and 16%. Both lie within b37f62a's own range, so three runs show neither a loss nor
that there is none. The lone push's median is 4% longer.

## The tail of a lone push

It waits for a turn. One step takes five or six on each node, since its own parts, the other leaders' entries and their confirmations come at different moments, and
only four can be saved up. The fifth waits 15 ms.

| turns saved up | longest of 40 pushes, ms | |
|---|---|---|
| 4 | 18 / 28 / 18, in 078 | Kept |
| 6 (525bd57) | 4.0 to 19, in six runs | `two_voters_commit_nothing_beyond_the_promotion_of_a_fourth_from_an_earlier_term` no longer reaches the state that it is about |
| 16 | 16 / 2.7 / 3.3 | `a_slowed_node_loses_its_shards_before_a_push_has_waited_a_second` fails: a node keeps its shards at 102 to 116 ms a push |

Sixteen is the better design, but that story shows a gap which has to be closed first. A node that only just keeps up may keep its shards, or lose them late. With ten seeds in
place of its four, the story's two mildest cases fail 3 times of 20 with sixteen turns, **and as often with four.** No push waited over 0.4 s in those runs.

## Faults

These are of 30e2513, and [the benchmarks](../../docs/benchmarks.md#what-does-a-failing-server-cost) have the table and the commands. A kill, a pause and a cut met the targets in three runs of three,
on disk and in memory, and so did a slowed node in memory. **A slowed node on disk missed them in twelve of twelve:**

| elections | longest step wait, ms | longest acknowledgement, ms |
|---|---|---|
| none | 2,063 / 652 / 1,532 / 561 / 1,908 | 2,751 / 2,157 / 2,606 / 1,976 / 2,686 |
| two | 742 / 17 / 13 / 114 / 733 / 1,456 / 229 | 2,340 / 1,528 / 1,185 / 1,712 / 2,235 / 2,807 / 1,827 |

078's three good runs had three workers and the whole table, and these have four. Single runs on a shared machine gave two leads, and both were wrong:

- **It may be a regression from [094](../decisions/0094-overload-is-not-slowness.md).** With no node ever saturated, two runs had longest acknowledgements of 567 and 757 ms. Four with the rule, at
  three or four workers, had 1,420 to 2,708, though the machine was busier then.
- A leader's delay counts an entry from when it enters the log, and grants let in only what the node can work off. So a backlog stays in the inbox, where no delay counts it.
  Counting the inbox's oldest request or offer while the node is saturated gave 969 ms, in one run.

## The cause

A trace showed the slowed node saturated, at 110 to 170 thousandths of a core where its idle peers used 250. Its inbox was nearly always empty, and its delay could stay near
50 ms, under the margin, while acknowledgements grew past a second. We infer that **the backlog waits at the workers,** held there by grants. In another run, a peer's delay of 39 ms,
left from the preload, made most voters count as slow. That cost a second's wait, which began anew at each break.

Switches in a throwaway commit compared the options on the quiet machine, with 2 million rows and 3.5 s of slowness:

| | longest acknowledgement, ms | elections |
|---|---|---|
| 09de470 | 557 / 294 / 330 | 4 / 0 / 3 |
| 23497f0 | 584 / 1,262 / 390 | 0 / 0 / 0 |
| that, with no node ever saturated | 283 / 1,478 / 1,334 | 0 / 0 / 0 |
| **A saturated leader that gets less CPU is judged by that beside idle heirs too, at a quarter of the margin** (kept) | 225 / 439 / 176 | 0 / 2 / 0 |
| that, and its round trips explain less of its entries' age | 344 / 411 / 381 | 1 / 2 / 2 |

So 094's rule is not the cause. 09de470 did meet the target, and three runs neither show a regression nor exclude one. We did not switch off 949e6a0 or the client's changes.
Then the full command, in turns:

| | longest step wait, ms | longest acknowledgement, ms |
|---|---|---|
| 23497f0 | 464 / 807 / 394 | 2,038 / 2,243 / 1,980 |
| with the rule | 13 / 14 / 12 / 13 / 13 / 14 | 555 / 263 / 560 / 370 / 391 / 663 |

Each had two elections. Three unpaced runs in memory had none, at 3.47, 3.58 and 3.19 million rows a second.

**Left.** Pushes do not say how long they waited at their worker. If they did, the delay would count the whole backlog, whatever holds the node back.
