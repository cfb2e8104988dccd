# 2031: What steps waited for during a split

**Problem.** `embedps bench --rows 4000000 --workers 3 --split 64` took four one-thread nodes from 8 to 64 shards, and steps waited up to 313 ms. The machine had twice as much work as cores, so these figures only show where to look.

I expected the handover: a decline, a new map and a child that is not open yet. A log of all slow and declined pulls said otherwise. Of its 2,690 lines, 22 were declines and 4 were divided pulls. The rest were ordinary pulls, late for all shards of one node together.

`perf` showed each node's thread busy for 70 to 200 ms on end. The largest cost was freeing the parent's ceded rows, and a tenth of all samples were in `Index::tidy` alone. The disk filled up for ten seconds of that run.

| cause | change |
|---|---|
| Each replica freed 4,096 rows a tick, and a node had six parents. | A node's replicas share two such pieces a tick, for counting ahead too. |
| `tidy` asked of each slot whether it is used, which no branch predictor can guess. | It asks only whether the record must move, which is rare. Every deletion gains from that. |

`tidy` then left the top of the profile. What each change gains in step waits was not measured on a quiet machine. [2001](../decisions/2001-filling-a-child.md) has the pace of the pass, which was the other cause.

A node now frees at most 330,000 rows a second, however many cores it has. So a large node gets its memory back some minutes after a split.
