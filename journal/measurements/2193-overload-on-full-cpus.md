# 2193: Overload on full CPUs

**Problem.** At twice and ten times its capacity, a cluster should save 95% of its best rate. [1753](../decisions/1753-overload-slows-the-workers.md) measured 69%.

**Causes.** There were two.

- In a surge of 15 s, workers pull up to 16 steps ahead, and a step counts only once its slowest shard has answered. In two such runs the servers took in 3.45 million rows a second, while 2.29 and 2.64 were counted.
- A leader granted up to 32 MiB at once. On a saturated node those pushes lay in the sockets, ahead of their workers' pulls. So 13 to 18% of the pulls were sent twice. We guess that the pushes also left the cache there.

**Choice.** A saturated node awaits only eight granted pushes for a shard, or 4 MiB if that is more. If that ever leaves it idle, it is no longer saturated, and the bound ends.
A fixed bound would have held back a shard whose workers are far away or slow to send.
As a trial, a fixed 4 MiB took the repeated pulls to 3%, and one steady pair on a busy Zen 5 from 2.73 to 3.34 million rows a second. The rule itself was timed only together with [2192](2192-two-waits-that-had-grown.md).

**Result.** Million rows a second on a Zen 3, once the backlog was steady. In the last two rounds the host withheld CPUs. **So 95% is not shown:** the one quiet round has 87 and 86%.

| `--nodes 3 --shards 3 --rows 500000 --durability memory` | rate | of the top rate, % |
|---|---|---|
| `--no-pause --warmup 1s --seconds 2` | 4.02, 3.04, 2.78 | |
| `--workers 100 --drop-overdue --warmup 12s --seconds 8` | 3.50, 3.11, 2.82 | 87, 102, 101 |
| `--workers 500 --drop-overdue --warmup 24s --seconds 10` | 3.46, 2.65, 3.05 | 86, 87, 110 |

Here hundreds of workers share the servers' caches and memory. Between machines, and before this change, ten times the workers left 99% of the top rate, and waits were normal 3.8 and 4.4 s after two surges.

## A sudden surge still fills the windows

24 unpaced workers began at once, on three servers that could each receive 100 Mbit/s. In two of six runs of 30 s the median acknowledgement took 15 s, and in the others 4 s.
[A window that stops growing](../patches/2193-a-window-that-stops-growing.patch) once its turns in the leader's queue add up to 4 s changed nothing: two of six had 11 and 14 s. We guess that the queue is then in the sockets, where no leader sees it. It was not kept.
