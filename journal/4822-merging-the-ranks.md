# 4822: One update for all ranks' gradients

**Problem.** Under DistributedDataParallel each rank pushed its own gradients. With Adagrad, a row that four ranks had took four steps, where TorchRec takes one.
On MovieLens four workers lost 0.003 of AUC, and [022](022-pytorch.md) put half of that down to this. Each shard also got a request from every rank.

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
