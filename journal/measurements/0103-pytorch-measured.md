# 0103: The training thread's wait, measured

## The problem

[Journal 081](../decisions/0081-the-training-thread.md) left two targets unshown: at most 5 ms of embedps on the training thread in a step
of 600,000 IDs, and a GPU that idles at most 10% of the time. On a quiet machine the first was missed.

## What held the thread up

- **Starting a thread.** `Thread.start` waits until the new thread runs, which took 3 to 6 ms beside PyTorch's spinning
  threads. CPU time, which is all that 081 looked at, does not show that. A thread now waits half a second for another job. That
  keeps what 081 wanted of threads that last for one job: nothing to mend after a fork, and nothing to tell at exit.
- **Comparing IDs** with NumPy fills an array of results. It is a `memcmp` now.
- **Small calls of PyTorch for each table.** IDs now keep their shape, and a collection's output is cast once.

Milliseconds blocked in the median step (and at the 90th percentile), from `benchmarks/torch_step.py --compute-ms 150` in three
alternating runs on 32 cores, which also ran the servers:

| | 09de470 | df0ef47 |
|---|---|---|
| one table | 6.6, 8.8, 7.2 (13 to 21) | 1.7, 1.7, 2.0 (5 to 11) |
| 26 tables | 11.1, 11.5, 11.1 (16 to 20) | 3.6, 3.4, 4.0 (7 to 11) |
| one table, with `attach` | 10.5, 9.2, 10.7 (14 to 15) | 7.4, 6.5, 7.6 (10 to 13) |

So the median step meets the target, and the slowest tenth does not. With `attach` it is missed, because of the norm of the
gradients, which on a GPU is a kernel that nobody waits for. That norm was also wrong by 0.8% for 40,000 rows of 256, since
PyTorch sums a whole tensor in one float on a CPU. It is now taken row by row, which is exact and can use all threads; the table
predates that.

## What failed

- The first pool counted idle threads with a semaphore. Ctrl-C between taking it and queueing the job would have left a thread
  waiting for ever, and the process with it.
- `torch.equal` and a hash of the IDs were considered for the comparison. The first was far slower on a busy machine. The second
  was not built: merely summing the IDs took two thirds as long as comparing them.

## GPUs

None could be had this time either, so the streams stay behind `EMBEDPS_CUDA_STREAMS=1`. Reading the code found one race, in both
modes: if a module stays on the CPU and is called with IDs on a GPU, on a stream of its own, nothing made the push wait for that
stream. `tests/test_torch_streams.py` makes each stream lag in turn. Neither it nor the fix has run on a GPU. Before the variable
goes, those tests should pass there, and fail without each `wait_stream`, `record_stream` and `synchronize` in `_devices.py`.
