# 0108: On a GPU at last

## The problem

The code for CUDA streams ([081](../decisions/0081-the-training-thread.md), [103](0103-pytorch-measured.md)) had never run, so it was off by
default. One H200 could now be had, three times for some minutes, with PyTorch 2.11 and without TorchRec.

## What the tests found

All passed but one, with the plain copies and with streams, and that one missed by only 0.00002. The first guess was rounding,
since a GPU sums in no fixed order. Forty repeats refuted it: this case was off by 0.000006 to 0.00003 every time, and its neighbour
by at most 0.00000006.

It was a wrong gradient. An attached optimizer holds the rows' gradients until its step, and looked at the stand-in's count of changes
to learn whether `zero_grad()` had come between two passes. A fused optimizer clears with `_foreach_zero_`, which on a GPU leaves that
count as it was. So a discarded pass was pushed with the next step. It looked tiny only because the test's `GradScaler` divided it
by 65,536. `grad.data.zero_()` does the same on a CPU, which gave a test that needs no GPU. The value is now read before every further
pass. That waits for the device, as summing the passes did already.

103 asked that the tests of streams fail without each of the six waits and records in `_devices.py`. They fail without five. The sixth
is `record_stream` in `Download`, whose callers all keep their tensors until the copy has ended. It stays, so that they need not.

## How long the GPU idles

In percent, from `benchmarks/torch_step.py --device cuda`: 600,000 IDs, 50 ms of compute, and three nodes in memory on the GPU's own 16
cores. The machines differed: the second was the fastest in everything.

| | first machine, plain copies | first, streams | second, streams | third, streams |
|---|---|---|---|---|
| one table | 52 | 23 | 2 | 25, 21 |
| with `depth=2` | | | 1 | 3, 5 |
| with bfloat16 | 49 | 5 | 1 | |
| 26 tables | 65 | 49 | | 44, 44 |
| with `depth=2` | | | 12 | 30 |
| and bfloat16 | | | 7 | |
| and one replica, in float32 | | | 2 | |

On the second, a pull of one table took 35 ms and sending its push 5. A pull starts only when the push before it has been sent, which keeps
the bound on a worker's lag, so both must fit into one step, or with `depth=2` into two. For 26 tables the pull took 66 ms. A step of 50 ms
then asks for 6 million rows a second, which is all that three nodes give on such a machine.

## The decision

Streams are the only path on CUDA. `EMBEDPS_CUDA_STREAMS` and the blocking copies are gone; 558a065 has them. The target of 10% is met for one
table with `depth=2`, and missed for 26 in float32. The default depth stays 1, since each further batch makes the rows a step older.
