# 2581: The closing timing of 0.4.0

**Result.** The servers cost what 656121a's do, and 12 to 53% less than the first version's. A PyTorch worker costs 0.39 to 0.63 of what it did. Most targets are missed.

**Method.** Versions and peers took turns on two virtual Zen 3s of 32 cores. The first ran 0.3.0, for workers and eviction. The second ran a04edc56, so later fixes, among them those to hedges and saturation, are untimed.
[The log](2581-the-closing-timing.txt) has every run of the servers, and marks the spells in which the host withheld CPUs. Time ran out before the third round of most faults, `one-shard`, `one-set` and `real-step`.
The old versions ran no 60 s window and no fault on disk, and 0dce483 no `one-shard`. Neither has `real-step`.

## The servers

Shares are of 656121a, round by round.

| | measured | target | share of 0dce483 |
|---|---|--:|---|
| CPU a row, in memory | **0.98, 0.98, 1.02** | 0.8 | 0.63, 0.70, 0.76 |
| on disk, with 4 million rows | **0.96, 1.06, 1.05** | 0.85 | 0.76, 0.88, 0.76 |
| in small steps | **1.01, 1.05, 0.91** | 0.7 | 0.47, 0.58, 0.59 |
| with one copy | 1.04, 0.83, 0.95 | | 0.66, 0.74, 0.57 |
| 200 tables against one | **1.21, 1.30** | 1.2 | |
| rate of `one-set` against the old `one-shard` | **1.20, 1.06** | 2 | |
| one copy against ps-lite | **0.98, 0.77, 1.09** | 2 | |
| three copies with int8 against ps-lite | **0.74, 0.61, 0.71** | over 1 | |
| capacity on disk against the disk's rate over 4 s | **at most 19 to 31%** | 90% | |

With three copies in memory a row costs 926 to 1,193 ns. The C prototype, which handles no faults, takes 628 to 784, and `bench floor`'s plain loops add up to 849 to 1,118.
With one copy it costs 412 to 438 ns, and the prototype 303 to 313.

## The workers

These include `prefetch`'s check of its loader, which [1600](../decisions/1600-one-layout-for-a-step.md) lacked. 656121a has no stub, and speaks another protocol, so the stub was ported to it. The host withheld CPUs in the first two rounds.

| CPU | measured | target |
|---|---|--:|
| 1 table | 0.50, 0.52, 0.50 | 0.7 |
| 26 tables | **0.60, 0.65, 0.63** | 0.55 |
| 200 tables | **0.39, 0.38, 0.42** | 0.3 |
| 26 tables against bare sockets | **2.4, 2.3, 2.0** | 1.6 |
| bfloat16 against the old float32 | **0.39, 0.42, 0.44** | 0.4 |
| the training thread, 26 tables | **0.35, 0.36, 0.40** | 0.3 |
| the same, 200 tables | **0.17, 0.16, 0.18** | 0.1 |
| 10,700 rows on 159 shards, on four cores | **0.84, 0.82, 0.93** | 0.65 |
| 200 tables against one: PyTorch; NumPy | **1.29, 1.26, 1.19;** 0.99, 1.03, 0.98 | 1.2 |
| 26 separate modules: 500 IDs; 16,384 | 1.10, 1.02, 1.01; 1.03, 0.91, 1.15 | |
| the same with real kernels on the CPU | 0.98, 1.17, 1.73; 1.04, 1.00, 1.06 | |

In the last line both versions use three times as much CPU as the step lasts, probably in PyTorch's spinning threads. The step of 500 IDs lasted 0.85, 0.98 and 1.76 times as long.

## What is over 5% slower than 656121a

- **The unpaced p99 acknowledgement in memory** is 86 to 92 ms against 53 to 82, and the p99 wait 53 to 62 against 46 to 58. Three unpaired runs had acknowledgements of 134 to 177 ms. These measure queues at saturation. At 21 paced workers they are level.
  On a busy machine the late acknowledgements came from one or two shards, which fits [one slower core](2192-two-waits-that-had-grown.md), but does not say why the old version suffers less.
- **The longest wait through a kill** grew by 2 to 9 ms in five pairs of six. In all six it came after the node's return. We suppose that [the window of parcels](../decisions/2101-a-window-of-parcels.md) takes more of the CPU, but did not time it alone.
  Replicas were back 0.6 s sooner with 17 workers, and 0.1 to 0.5 s later with 19.
- **The longest wait beside a slowed node** was 22 and 18 ms against 17 and 16. Its p99 is level.
- **`one-shard`** carried 0.98 and 0.81 of the old rate. The second pair had the worst spell of the host, and the client's cost differed by 31% too.
- **A row on disk** cost 5 and 6% more in two pairs, and 4% less in one. That is within the spread.

## Not explained

- **Three of four runs of 60 s in memory had p99 waits of 155 to 273 ms.** All three fell in the host's spells. The quiet run had as many checkpoints, and 7 ms. But 656121a ran only 8 s at a time, so a regression is not ruled out.
- **`real-step` with one table ran 2.2 s late,** in both runs, while its acknowledgements took under 200 ms. With 200 tables it waited 40 ms.
- **After a partition, steps waited 805 ms** in one run of two. Servers and client both paid nearly twice the usual CPU in that run, which points to the host. [109](0109-the-final-timing.md) saw one like it.
