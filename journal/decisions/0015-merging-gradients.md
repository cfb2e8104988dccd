# 0015: Different workers' gradients are not merged

**Problem.** Bytes are the cost, and many workers push the same hot rows. A leader could sum their gradients, and
replicate and apply each row once.

**Built** (37d2cca, `EMBEDPS_EXPERIMENT=merge-10` or `merge-50`). The leader holds pushes for a window, sums them by row,
and logs one entry that carries all their tags, so each is still applied exactly once.

Three runs each on a 32-core x86 machine: 16 workers, 4 million rows, memory durability, 10 s, the three windows side by
side. All kept the promises, with identical replicas.

| workload | window | rows left | servers sent, bytes a row | server ns a row | p99 acknowledgement, ms | p99 step wait, ms |
|---|---|---|---|---|---|---|
| standard | none | 100% | 785 | 1536, 1933, 1656 | 9, 17, 12 | 8, 12, 9 |
| | 10 ms | 93% | 748 | 1505, 1837, 1592 | 21, 29, 26 | 9, 13, 11 |
| | 50 ms | 76% | 660 | 1260, 1516, 1387 | 68, 76, 71 | 13, 18, 13 |
| steep | none | 100% | 786 | 2050, 2162, 2059 | 4, 4, 4 | 4, 5, 4 |
| | 10 ms | 89% | 726 | 1754, 1941, 1727 | 15, 15, 15 | 5, 6, 5 |
| | 50 ms | 63% | 593 | 1349, 1409, 1326 | 57, 58, 57 | 6, 6, 6 |

**It works.** The 50 ms window saved 16 to 22% of the servers' CPU, and 34 to 36% on `steep`; 10 ms saved 2 to 5%, and 10
to 16%. CPU fell by more than bytes did, so some of the gain is probably from fewer rounds of replication, which holding
pushes would give without summing them. That was not measured apart. Nor was the disk, whose log shrinks with the rows left.

**A large fleet** would see more. With 3,000 workers, 600,000 IDs a step and 20 billion rows, we calculate that 10 ms
leaves 69% of the rows and 50 ms leaves 58%. Pulls and the pushes' way to the leader do not shrink, so servers would send
21% or 28% fewer bytes.

**The model.** In `benchmarks/auc.py`, merging 2 or 4 pushes of one step raised the AUC by 0.0007 and 0.0015. But that
fleet's windows hold 300 or 1,500 pushes. Adagrad would take one step on their sum where it took hundreds, on just the
rows that matter most, and we have no measurement of that.

**Choice: left out**, though it is the one of these trials that gained something.

- It changes what a push means. A row's value would depend on how pushes fell into windows, so the effective learning rate
  of hot rows would vary with load, and no result could be compared with another optimizer's, push for push.
- It ties strangers together. A sum cannot be taken apart, so if one session ends between the leader's check and the
  entry, the pushes of all the others end in doubt.
- bfloat16 on the wire halves every row, pulls included, with no window. Merging such rows would round them twice, or
  widen them again.

It is worth another look for plain SGD, where a sum is the same update up to rounding, if a large fleet is bound by its log.
