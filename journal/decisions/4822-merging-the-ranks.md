# 4822: One update for all ranks' gradients

**Problem.** Under DistributedDataParallel each rank pushed its own gradients. With Adagrad, a row that four ranks had took four steps, where TorchRec takes one.
On MovieLens four workers lost 0.003 of AUC, and [022](0022-pytorch.md) put half of that down to this. Each shard also got a request from every rank.

**Design.** Each row has one rank that pushes it, and the others send it their gradients. A prototype did that with three all-to-alls for each width. We use two for the whole step.
The first carries the counts, and also what the prototype left open:

| what could go wrong | now |
|---|---|
| one rank's gradients are refused, and the others wait for it | The first exchange says so, and all raise. |
| a NaN reaches only the rank that owns its row, and the others push and step | All raise, and nothing is pushed. |
| ranks replay from different positions, and merge other batches than before | Their numbers must be equal. |
| during a split, two ranks give a row to different owners | They compare checksums of their maps, and fall back to a hash for that step. |
| a table that no rank has a gradient for gets a writer's number | It gets no push, as in one process. |
| a push fails on one rank | That rank keeps its share until the step ends, and repeats the step alone. |

**Owners.** Without a writer, a row's owner is its shard modulo the ranks, so a shard gets one request. A numbered push goes to every shard anyway, and its replay must have the same rows after a split, so there a hash decides.
Letting the ranks take turns to push a whole step would spare writers the requests too. We did not build it: steps could pass each other, and the writers' positions would lie as many batches apart as there are ranks.

**On a GPU** the rows are summed on the device and sent by NCCL. The host must learn the counts and the IDs, so it waits for the backward pass. A second group on Gloo would avoid that, but we had no GPU to try it on. The CUDA path has only been read.

## What it gains and costs

Test AUC on MovieLens, with four workers and a server killed. The prototype's study expected half of the gap back, and we got three quarters.

| | seed 0 | seed 1 | seed 2 | mean loss |
|---|---|---|---|---|
| plain PyTorch | 0.7899 | 0.7896 | 0.7873 | |
| separate pushes | 0.7866 | 0.7866 | 0.7838 | 0.0033 |
| merged, in two runs | 0.7896, 0.7897 | 0.7895, 0.7895 | 0.7852, 0.7853 | 0.0008 |

A step's median time, from alternating runs of `benchmarks/torch_steps.py --collection --prefetch` on a quiet 32-core AMD EPYC. Four ranks used Gloo, with 26 tables on 12 shards.

| batch | separate | merged | push requests | bytes sent |
|---|---|---|---|---|
| 64 IDs a table, 16 floats | 12.9, 13.6, 13.4 ms | 15.2, 17.9, 17.6 ms | 48 to 12 | 13% fewer |
| 4,096 IDs a table, 64 floats | 88, 116 ms | 165 ms | 48 to 12 | 12% fewer |

The three missing large runs failed because the nodes' logs had filled the machine's disk. So merging makes a step slower on CPUs, and stays an option.
These runs had a first version, which copied the gradients three times into new memory. Gathering them once, into reused buffers, cut the training thread's CPU time for a large exchange from 74 to 21 ms, in one run each on a busy machine.

## A millisecond for each module

The same benchmark, in one process, took 32 and 33 ms with 26 modules, and 3.8 and 5.7 ms with one collection. We guessed that each module's own round trip was the cause. But with `prefetch`, which makes one pull for all, it still took 29 ms.
The profile is flat. A lookup has three fifths of the time, and the backward pass and the step a sixth each. No function has over 6%, and the largest are the pull, autograd's engine and PyTorch's own kernel.
Only doing the modules' work together would help, which is what a collection does, so we changed nothing.
