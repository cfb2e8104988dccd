# 1930: Checking the rebuilt step

**Problem.** A worker now [reads into and sends from its caller's matrices](../decisions/1600-one-layout-for-a-step.md), and PyTorch [keeps all tables in one](../decisions/1631-one-matrix-for-a-pytorch-step.md).
A fault in either would give wrong rows with no error. So both were tried on three real nodes.

| trial | result |
|---|---|
| 45 s of four threads on one client, behind proxies that stall and cut in the middle of a row: 21 cuts, 627 hedges, 429 timeouts, 115 interrupts, 7 restores, three wires | No wrong row, and no write to a matrix after its call. All 1,294 steps counted once. One wrong error, below. |
| 90 random models against plain PyTorch: shared tables, mixed dims and modes, empty batches, `retain_graph`, `GradScaler`, clipping, and renames and altered wires within a step | The same rows and norms. Outputs of earlier steps stayed as they were. |
| 14 of those on two ranks that use different modules | The same rows and norms. |
| the rows' lag under `prefetch`, with `max_unacknowledged` of 1, 2 and 3 | It reached that plus `depth`, and never more. |
| a fork while borrowed gradients are unanswered, and `close` | Each push counted once. |
| `ZeroRedundancyOptimizer`, with and without a `Join` | No false refusal. |

## What was wrong

- **A pull called a restored table dropped** if its time ran out while it asked the catalog. Its shards now count as unavailable. The price is that a pull of a table that really was dropped waits for the catalog too.
- **`TrainPipeline` stopped at the start of a new iterator** if the loop had counted its steps, and so had never seen the old one's `StopIteration`. A loop that catches it would skip an epoch.
- **A clamp passed for a broadcast** in a `Join`, and before a process group's first step ([1630](../decisions/1630-three-rules-for-what-a-stand-in-cannot-tell.md)). That rule is gone.
  A plain collective on a CPU does not change a tensor's version, so only DDP's own function needed an exception, and it is wrapped. ZeRO's flat buffer then raised, so setting `.data` to an equal view is no write either.
  A broadcast by hand that copies into each parameter now raises.
- **The changelog lacked steps** for loops that entry 1630 refuses and the earlier docs allowed.

## What remains

Once a loader's first batches have shared no memory, `prefetch` compares only the start of each tensor. If the loader then begins to overwrite the rest through NumPy, one batch is lost and the next comes twice.
Rows still fit their IDs, and an overwrite right after it raises. An exact check would copy every batch on the training thread. It has an expected failure.

For IDs that was a step back: before 1631, `prefetch` compared them whole. So that comparison was restored, and the expected failure now covers only a batch's other tensors.
It copies the IDs once on the training thread, which is 4.8 MB in `real-step`. The figures of 1600 and 1631 were taken without that copy.
