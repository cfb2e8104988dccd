# 0102: Other traffic after grants, and short pulls that pass long ones

**Problem.** The [four workloads](../measurements/0073-other-traffic.md) were last run before grants, and in a burst beyond capacity small steps had waited behind large ones.

**Within half of the capacity, all meet the wait target.** These are single runs of 8 to 10 s on an idle virtual EPYC, with 2 or 4 million rows; `empty` drew from 16 million, with no warm-up.

| | in memory: million rows a second | p99 step wait, ms | on disk: million rows a second | p99 step wait, ms |
|---|--:|--:|--:|--:|
| `empty` | 1.06 | 7.0 | 0.32 | 6.2 |
| `drift` | 0.85 | 4.7 | 0.25 | 4.8 |
| `many-tables` | 1.12 | 7.6 | 0.31 | 5.0 |
| `bursts`, on average | 0.42 | 10.1 | 0.19 | 9.2 |

**Beyond capacity, the target is still missed.** A node with one thread serves its busy connections and shards in rounds, of about 15 ms in such a burst on a busy machine. A small pull took a round to be read, one for each millisecond of
work ahead of it in its shard's line, and one to be answered. In the node, its p99 was 20 to 32 ms, nearly all in the line.

The p99 waits of `--workload bursts`, in ms, with 48 workers in memory and 32 on disk. The variants took turns, in runs of 7 s on the idle machine:

| | in memory: smallest steps | all steps | on disk: smallest steps | all steps |
|---|---|---|---|---|
| before | 65, 60 | 121, 109 | 83 | 194 |
| a short pull is run at once, after the pushes before it and ahead of other pulls (**kept**) | 43, 52 | 87, 119 | 84 | 209 |
| that, and clients' connections read 64 KiB in a turn, in place of 1 MiB | 31, 33 | **444, 426** | 21 | 278 |

- **Kept,** since it took the time in the node down to 5 or 6 ms, and cost the large steps nothing that shows. Pulls that are passed see more pushes, never fewer. With several threads nothing changes.
- **Shorter turns** meet the target, but large steps wait four times as long in memory, and 6% fewer rows get through. Turns of 256 KiB in both directions (c1bd796, removed again) gained nothing on a busy machine.
- **Two large transfers at a time,** for reading and for writing, doubled the large pulls' p99 there, and was never committed.

All this predates letting in one large request at a time (6f8f49a), which also shortens the rounds. The two have not been timed together.

**Memory.** One node with six shards and eight threads was filled from 6 to 16 million rows of 64. After each million, `status` counted 157 to 168 bytes a row with float16, and 280 to 296 with float32, but **302** at 6 million,
where each stripe's last huge page still weighs. The whole process had 168 to 206 and 303 to 334, with its buffers. The standard job has 290, and 297 with everything.
