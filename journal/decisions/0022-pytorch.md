# 0022: PyTorch: when to push, and how much

> **Superseded** by [1310](1310-step-pushes.md) and [4300](4300-the-sealed-stand-in.md). The optimizer's `step()` now pushes. [4822](4822-merging-the-ranks.md) lets the ranks merge their gradients.

## The problem

In PyTorch, `backward()` adds to `.grad` and `optimizer.step()` uses it. Here the optimizer is on the servers, and
every push is a step. So the modules must decide when a gradient is complete, and what it means that several
workers each push their own.

## When

| option | |
|---|---|
| in the `backward` of a custom autograd function | Simplest. But a table that is used twice takes two Adagrad steps, a pass that fails half way has pushed half, and `torch.autograd.grad` can change the model. |
| in a `step()` of ours | Closest to PyTorch, but whoever forgets it trains no embeddings and sees no error. |
| **once, when the backward pass ends** | One push for all modules, and one step a row. |

The pulled rows are leaves of the graph, so they get a gradient exactly when a parameter would. The price is two
private calls, for the identity and the end of the running pass; PyTorch's own distributed wrappers use the same.
Gradient accumulation and `GradScaler` need more than one pass or a later word, so they get `accumulate`. It marks
the modules and not the thread, because autograd runs CUDA passes on threads of its own.

A loop may never call `flush`, so a push that fails in the background is raised by the next lookup.

## How much

DistributedDataParallel averages the dense gradients; pushes add up. Dividing by the world size silently would tie
a table's learning rate to whichever process group happens to exist, and not dividing would give SGD rows four
times the rate on four workers. So `gradient_scale` is an argument, and leaving it out with several workers warns.

No scale makes Adagrad match one process. Four pushes add four squares to a row's state, and one step adds the
square of their sum. `benchmarks/auc.py` plays four workers on MovieLens (five seeds, paired):

| pushes summed before one step | test AUC | change, by seed |
|---|---|---|
| 1, as the servers do | 0.7871 | |
| 2 | 0.7877 | +0.0003 to +0.0010 |
| 4, the whole batch | 0.7886 | +0.0011 to +0.0021 |

On a real cluster, with a server killed, three seeds ended 0.0013, 0.0022 and 0.0038 below plain PyTorch. The
separate steps explain about 0.0015 of that mean of 0.0024. We did not trace the rest; the rows' age may
have a part. Two seeds repeated with everything on two cores gave the same AUCs to 0.0001.

## What we guessed wrong

- That the gap was slower convergence. After four epochs it was 0.003; after seven, when the plain model has stopped
  improving, it was still there.
- That one worker that flushes would match plain PyTorch with any model. With a ReLU it did for eight seeds of ten,
  the test's among them, to 5e-7. In the other two the weights ended up to 0.02 apart. A last bit of rounding on the
  other side of the kink is enough: with SiLU all ten match to 3e-7, so the example uses that. (With the ReLU, the
  four workers' gaps after four epochs were 0.0003 to 0.0024.)
