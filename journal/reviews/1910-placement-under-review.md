# 1910: Placement under review

The new [homes](../decisions/1780-every-shard-has-a-home.md), the [wait for a zone](../decisions/1781-a-zone-is-waited-for.md) and the [relief of slow nodes](../decisions/1783-less-work-for-a-slow-node.md)
were read, and then run on new seeds and on real nodes.

## What was wrong

1. **One machine could be a zone.** The manual says to give a machine's containers one `--zone`. Its loss was then waited for ten grace periods, even among a hundred machines.
   Asking for several hosts would not help, since containers have their own addresses. A zone is now waited for only if it has more than an eighth of the memory.
   That figure is judgement: it admits a region of six zones. So up to seven such machines still count as zones. A single node never did.
2. **Relief hardly ever ended.** A step was taken back after 1,200 calm samples in a row, so one busy sample in ten minutes kept a node without leads and short of replicas until its restart.
   Such a sample now undoes ten calm ones.
3. **`status` asked for memory where a host was missing.** It now says so too.
4. **Sets of unequal nodes are not always derived again as they were.** Of 504 new clusters with two sizes of node, 42 moved 17 to 56 of their 288 replicas once. All 42 had two zones.
   Among random clusters, about one in a few hundred moved some under each of ten new leaders. None did whose nodes were equal. This costs only copies, and is open.

## The tests that had been changed

| change | verdict |
|---|---|
| The simulator waits ten grace periods once most of a zone is destroyed. | Right for repairs, since the wait is by design. But it lengthened every bound, that on service too. It now applies only to the two checks that need repairs. |
| A move could fill a node if any other node was nearly as full. | Too wide, since it excused moves that were no repairs. It now takes a repair, and a node of the same shard. Asking that of all the shard's nodes failed after 1,909 cases, probably because a plan can change the others afterwards. |
| The advised memory rose from 1,013 to 1,158. | Right. The old advice would fill the new node to exactly the 80% at which repairs stop. |
| A loss and a replacement may take 80 copies, where they took 24. | A real cost of whole sets, and no fault of the old test. The counts are exact again: 46 without zones, and 80 with them. |

## What held

- 300 new seeds each of the plain mode, `--turnover`, `--lasting` and `--removals`.
- Nine real nodes under checked load, in both durabilities: a reboot by zones, growth with a zone's crash, a drain of the catalog's three nodes, a drain of the seeds, and their return on empty disks. No step failed.
- Five times, all nodes were killed after new tables, and one was started alone. Its log of deltas gave it the map's last version each time.
- Four and six nodes, each cluster overloaded on two cores beside six busy loops for 28 s, relieved nobody.
