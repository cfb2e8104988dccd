# 3825: The stand-in reads as a matrix

> **Superseded** by [4300](4300-the-sealed-stand-in.md). The stand-in shows one shape to every caller. The regrouping of old optimizer states remains.

**Problem.** Code that picks parameters by `ndim` must find the rows, and the checkpoints of 0.3.0 must load. A real `[1, 1]` breaks every saved optimizer state (3493).

**Choice.** The tensor stays a vector. Its `ndim`, `dim()`, `shape`, `size()` and `data` answer as a matrix, unless PyTorch or an optimizer's own code asks. So no state changes its shape.
Only groups by `ndim` change, and a load hook regroups old states. No function of PyTorch's is replaced.

Checkpoints that 0.3.0 itself had written, with AdamW and Adafactor, were loaded and compared value by value:

| way | one group | groups by `ndim` | the old groups, by name |
|---|---|---|---|
| `torch.save` and `load_state_dict` | whole | whole, or raises if unsure | whole |
| `embedps.torch.load`, parameters named | whole | whole | whole |
| `embedps.torch.load`, parameters numbered | whole | raises | whole |
| `dcp.load`, named or numbered | whole | raises | whole |

The last column is the upgrade step. `dcp.load` compares keys and sizes before any hook runs.

**What was harder than it looked.**

- A numbered state does not say which entry was the stand-in's. It is the one of one element that has had no gradient. That failed for Adafactor, whose step is watched, so
  its stand-in has a gradient of 1. For such optimizers only the size tells, and a bias of one element leaves it unsure.
- `set_state_dict` gives a group the settings of the last saved group that shares a name with it. With one optimizer for matrices and one for biases, the first would get the second's rate in silence.
  The hook is shown only the result, so it reads that call's argument from the stack. With `broadcast_from_rank0` only rank 0 has that, so such a job takes the upgrade step.
- `Muon` takes no vector, and is not meant for embeddings. It is refused when it is made.

**Left.** An optimizer that splits parameters by `ndim` in its own methods still sees a vector, as does code that asks the gradient or a `detach()`.
