# 1630: Three rules for what a stand-in cannot tell

> **Superseded** by [4300](4300-the-sealed-stand-in.md). The stand-in supports a short list of operations, and any other raises.

**Problem.** Entry 1510 left nine kinds of loop whose rows differed from PyTorch's with no error. A detector for each would have grown the layer without end.

| rule | what now raises |
|---|---|
| The stand-in's value is not the rows'. So any write to it outside a step raises, and so does scaling the gradient after that value was read. | clamps, adaptive clipping, Lookahead around an inner step |
| A custom optimizer takes one plain step. It runs no pass after it has moved the parameters, and scales gradients only for an inner optimizer or with `torch.nn.utils`. | SAM, NovoGrad |
| Where a program can be read in two ways, it must say which. | a second optimizer of one class with another rate; a cycle whose peak is not the optimizer's rate; `load` of a table that was only read |

The first rule replaced 127 rotating marks with one. That also fixed a false refusal: after a `Join` with uneven batches the workers had different marks, and the broadcast looked like a write.
Its price is that saving a parameter and putting it back now raises. The second refuses optimizers that clip by hand inside their own algorithm.

Of 113 optimizers from `pytorch-optimizer` that could run one simple loop, 104 now move the rows as the table's optimizer says, and eight raise.
`ASGD` changes its own `lr`, and the rows follow that as they would a scheduler.

## Rejected

- **A stand-in that sees every operation,** all the time. It would name each write, but put a Python call into each access of every optimizer. It now listens only between `backward()` and the step.
- **A mark of NaN,** which would spoil any factor computed from it. It would also spoil every logged norm of the parameters.
- **Letting a new optimizer inherit the old one's full rate.** A job in which one rank calls `set_lr` would then lower the rate twice on the others.
- **Not saving a table that was only read.** A wrong guess would lose rows. It is saved, and `load` asks.

## What remains

- Code that picks parameters by `ndim` (1510 says why the stand-in stays a vector). It has an expected failure.
- In a process group, a write that changes nothing passes for a broadcast before the first step, and once the model has been in a `Join`. A clamp goes unnoticed there. [Entry 1930](../reviews/1930-checking-the-rebuilt-step.md) has since fixed that.
- With `push_on_backward`, clipping raises only after the first push. That push is not wrong: with PyTorch's own optimizer in backward, a later clip has no effect either.
- A clamp and Lookahead raise when they first act, so the plain steps before that have been pushed.
