# 1332: Sharded TorchRec is the reference

**Problem.** The tests compared the collections with TorchRec's plain modules, but real jobs run the sharded ones, which differ. Those expand sequences by
`inverse_indices`, and apply weights without `is_weighted`. We did neither. The tests now take three steps beside `DistributedModelParallel`.

**Weights with mean pooling** have no one right value. In TorchRec's source, only tables that are sharded by rows divide by the sum of the weights. So we raise.

**One name in two collections** is two tables in TorchRec, and was one here.

| option | outcome |
|---|---|
| Give the second table another name | Not built. A serving job that builds only the second tower would open the first one's rows. |
| Put the features into every name | Not built. It renames all existing tables, and still joins two experts that read the same features. |
| Refuse any second collection | Not built. Building a model again, as for evaluation, must find its rows. |
| Refuse other features at once, and the same features when one backward pass reaches both | Chosen, with `prefix=` as the way out. |

Two models of the same configs that train in separate passes still share rows, as two workers do.

**Outputs.** For a `KeyedJaggedTensor` we return TorchRec's own `KeyedTensor`. `KTRegroupAsDict` reads its private parts, so an imitation would always lag.

**What I guessed wrong.** I took the sharded modules on a CPU for a ready reference. They draw new rows when they are built. With the dense kernel, tables
with two features disagreed with us, and with the fused kernel they agree. That one refuses deduplicated bags on a CPU, and after a step on deduplicated
sequences its rows differed from ours, which do agree with its step on the batch written out. So training is compared on that batch.

**PyTorch 2.6** was run once, and showed a fault that we pushed: with `include_last_offset` and a rectangle of IDs, rows differed by 3e37.
Following that up, 2.14 gives a gradient of uninitialized memory too if the last offset is below the number of IDs. We avoid the first and refuse the second.
