# 1751: Where a small step goes, and two savings that were not kept

**Result.** The aim was 0.7 of 656121a's CPU for steps of 100 IDs. It was missed. On a quiet Zen 3, in turn, a row cost 4,236, 3,911 and 4,848 ns before, and 4,067, 4,431 and 4,220 now.
That only wins back the 8% of [1560](1560-what-the-latest-fixes-cost.md), whose cause is still unknown. The p99 wait rose from 7.2, 7.0 and 8.2 ms to 8.5, 8.8 and 8.4, mostly in `push`.

## The account of one step

It has 85 rows in 8 parts, on four nodes with three copies on disk, and costs the servers 360 µs.

| bytes that servers send, for a row | |
|---|--:|
| the pulled row | 256 |
| the gradient, to two followers | 528 |
| relays, for about two parts in three | 185 |
| heads, acknowledgements and oracle rows, as the remainder | 75 |
| all, as measured | 1,044 |

The servers send or receive 11 packets for a step, and make 3.8 writes.

| CPU, by one profile on a busy Zen 5 with read permits | |
|---|--:|
| writing sockets, reading them, and polling | 22% |
| decisions: admission 4, applying 3, proposing 1, ticks 2, frames 4, the rest 7 | 21% |
| the log's thread: writing and syncing 7, packing and encoding 4, the mark 2 | 16% |
| rows | 13% |
| codec, tasks, queues and checkpoints | the rest |

**One proposal, record and row job for a turn was not built.** A turn already has one write, one sync and one frame, and its small pushes begin in one step.
What is left for each entry is 1.2% to propose it, about 1.5% to encode its record, and less to hand out its job. Decoding is 2.6%, so an envelope for a node's requests would gain it little too.

## Not kept

- [The kept relay](../patches/1751-the-kept-relay.patch). An entry node keeps a relayed batch, and its leader sends back only a number. Servers sent 853 to 856 bytes a row in place of 1,030 to 1,038, and on loopback their CPU did not change.
  With it, the story of two narrow uplinks failed. Our guess is that a slow entry node then keeps up for free, while the one quick node falls behind and cannot be elected. It is worth another try between machines, where bytes are the limit.
- [A bundle for each step](../patches/1751-a-bundle-for-each-step.patch). Acknowledgements wait for the rest of their step even while later steps are under way. Writes fell from 3.8 to 3.1 a step.
  But the story of a slowed node failed on two seeds of four, and the p99 wait was 8.5 to 11.1 ms against 7.3 to 8.3.
