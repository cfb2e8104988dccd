# 5218: A long restore outlasted the process group's timeout (H135)

**Found by** the tester of outside libraries.

**How it showed.** With a group of 10 s and a download of 20 s, both ranks of `load` died. Under NCCL the timeout is ten minutes, and the process crashes.

**Cause.** The other ranks waited in a collective while one worked. So they did within PyTorch's own save and load of the dense layers.

**Fix.** Before each such collective, the ranks wait for each other in the group's store, where a rank that is at work leaves a sign of life each second. After ten seconds without one they enter the collective, which reports a dead rank as before.

| Option | Why not |
|---|---|
| Run the step in a thread, and gather "not yet" | Steps contain collectives of their own, and depend on their thread's `keep_rows` and GPU. |
| A Gloo group with a long timeout | Every rank of the world must help to make it, also those outside the job's group, and a hung machine would stop the job for that long. |

The cost is at least one request to the store for each rank and step. It was not measured beyond two ranks. Lightning's own barrier after rank 0 has written its file and deleted old rows still has the group's timeout.

**Test.** `tests/pytorch/test_torch_slow_ranks.py`.
