# 0081: The training thread hands its work to other threads

> **Partly superseded** by [1600](1600-one-layout-for-a-step.md) and [1631](1631-one-matrix-for-a-pytorch-step.md), which hold a step's rows in one matrix. CUDA streams no longer need a switch.

## The problem

With 600,000 IDs, starting a prefetch held the training thread for 26 to 32 ms, and the push for 23 ms more. `torch.unique`
ran twice for each table, and the client then looked for repeats a third time. The path for GPUs made three blocking copies a table.

## The choice

- **The client's own search for distinct IDs is the only one.** A pull now hands over its rows as they came, shard after shard
  and still packed, with each ID's place among them. That took three small bindings, and spares putting the rows in order too.
  The push's plan still deals its IDs to the shards, on the other thread.
- **A lookup finds its prefetch by comparing IDs** with a copy. Comparing the tensors' identity would be free, but would give
  wrong rows for a buffer that NumPy has changed in place.
- **One push at a time is in the background,** and whatever must not overtake it waits for it: `flush`, `close`, other pushes and
  `set_lr`. So does the next pull, or the rows could lack one push more than `max_unacknowledged` allows.
- **Without prefetch, `backward()` pushes by itself.** The next lookup would wait for that push anyway, and an error is more use
  where it arises.
- **A thread lasts for one job.** A pool would have to be mended after a fork, and refuses work while the interpreter exits.

## What it gained

`benchmarks/torch_step.py` has not run on a quiet machine, so the target of 5 ms is not shown to be met. On a loaded one, the
training thread's CPU time in embedps was about 5 ms a step with one table and 7 ms with 26. With `attach` on a CPU, the norm of
the gradients comes on top: about 9 ms on one thread for 300,000 rows of 64.

## GPUs

None could be had. Pinned buffers, side streams and events are written, but have never run, so they are used only with
`EMBEDPS_CUDA_STREAMS=1`. The tests take a GPU where there is one, and `test_a_device_that_lags_behind_its_thread` is meant to fail
if a copy does not wait or memory is reused early. Once it has passed on a GPU, and failed there without `wait_stream`, the
variable should go. Whether a GPU idles at most 10% of the time is unknown.
