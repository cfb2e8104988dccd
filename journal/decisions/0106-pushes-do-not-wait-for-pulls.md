# 0106: A push does not wait for the pull behind it

**Problem.** On separate machines, a worker that has fallen behind stays behind. It then pulls right after it pushes, and the guess was that the pull queues behind
3 MB of its own gradients.

**Tried,** in `e757e39`: a large push lingered for a millisecond a megabyte, and if a pull began meanwhile, it waited for that to end.

| p99 step wait, or the median where it was endless, ms | without | with |
|---|---|---|
| 64 machines, 20 workers | 50, 196 | 84, 332 |
| the median acknowledgement there | 70, 77 | 92, 109 |
| 256 machines, 44 workers: the median wait | 642, 236 | 402, 1,220; 317 with three times the linger |

**Choice.** Removed in `23497f0`. No run showed a gain. On 64 the slowest servers are the limit, and on 256 the worker's core is: the work has to be done in whatever order.
