# 0080: PyTorch's habits reach the rows through one parameter

> **Superseded** by [1310](1310-step-pushes.md) and [4300](4300-the-sealed-stand-in.md). The stand-in remains, but it is sealed, and needs no `attach`.

## The problem

`GradScaler`, `clip_grad_norm_`, `requires_grad_`, `bfloat16()` and schedulers all act on parameters and their `.grad`. Our
modules had none, so each of them missed the rows without a word. The usual `GradScaler` loop moved rows 65,536 times too far.

## Options

None of the losers was built.

| option | |
|---|---|
| An `Optimizer` of ours, beside the dense one | The loop steps, unscales and schedules two optimizers. An overflow skips only one, and `clip_grad_norm_(model.parameters())` still misses the rows. |
| The pulled rows as parameters | They change shape at every step, which optimizers and DistributedDataParallel do not allow. |
| **A parameter of one element, whose gradient is the rows' norm** | Every tool treats it as it would the rows. The factor that it has met with is applied to them at the step. |

`attach(optimizer)` then needs no class of its own: PyTorch's public hook before each step pushes. The same hook sees a loop
that clips, accumulates or schedules without `attach`, and warns. The price is that a module now has a parameter, which an older
checkpoint of an optimizer lacks.

A warning is too late for `GradScaler`, since one scaled push ruins its rows, and nothing in a backward pass says that it is
scaled. So a module's first push searches the heap for a scaler in use, and refuses. A scaler of another model trips that too, but
the way out is right for both.

A schedule is followed in steps of 10%, or every ten seconds, because a table's rate lives in the catalog. Scaling the gradients
instead would be free, but Adagrad and Adam divide it out again.

A huge gradient is reported by the client, whose check for NaN finds the largest value anyway. The servers' arithmetic is as it was.

## What we guessed wrong

That `unscale_` would count as a change of the gradient, as clipping does. It leaves the tensor's version alone, so the hook looks
at who called it.
