# 0059: A worker's lag is counted in pushes

**Problem.** A window was full when its oldest push was one or two seconds old ([011](0011-pulls-before-pushes.md),
[026](0026-overload.md)). With steps of 10 ms, one sync of 1.5 s left a worker 127 steps behind its own updates, and a small model's
AUC fell from 0.698 to 0.65 with no error. A model suffers from the steps that it misses, and not from their age.

**Measured** with `benchmarks/lag.py`: the MovieLens model, one worker, the mean test AUC of three seeds. A stall lasts 1.5 s. The waits follow from that.

| bound | a stall at step 10 | a stall at step 200 | lasting overload | waits in a stall, at 10 ms a step | at 100 ms |
|---|---|---|---|---|---|
| 1 | 0.7887 | 0.7887 | 0.7887 | 1.49 s | 1.40 s |
| 4 | 0.7887 | 0.7887 | 0.7884 | 1.46 s | 1.10 s |
| 8 | 0.7886 | 0.7887 | 0.7860 | 1.42 s | 0.70 s |
| 16 | 0.7884 | 0.7887 | 0.7820 | 1.34 s | 0.00 s |
| 32 | 0.7879 | 0.7887 | 0.7761 | 1.18 s | 0.00 s |
| 64 | 0.7862 | 0.7886 | 0.7678 | 0.86 s | 0.00 s |
| 128 | 0.7807 | 0.7883 | 0.6739 | 0.22 s | 0.00 s |

**Choice.** 16, the least of these with which the standard job rides out a failover. A stall then costs at most 0.0003, and a lasting
overload 0.007 where 128 costs 0.11. The count is kept for each shard and table (`client/src/core/lag.rs`), so a model that pushes its
tables one by one gets as many steps as one that pushes them together. It replaces five rules: the oldest part's age, the bytes answered in two seconds,
the ten trusted parts, the eighth for a worker that was held back, and one push for two answers.

Assignments and deletions are not counted, since nobody trains on what they lack. They wait at the 16 MiB that may be under way to a shard.

**The price.** A worker with short steps now waits out most of a failover, and takes at most 16 steps in the time of one acknowledgement.
Under overload an acknowledgement takes 16 of the worker's slowed steps.

**Guessed wrong.** That any stall does harm. One in the middle of training cost 0.0004 even at 128; the harm comes early, while Adagrad's steps are large.
