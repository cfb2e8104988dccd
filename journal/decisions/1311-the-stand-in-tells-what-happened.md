# 1311: The stand-in tells what a loop has done

> **Superseded** by [4300](4300-the-sealed-stand-in.md). The stand-in no longer has values from which to infer what a loop did.

**The problem.** Three things were guessed or missed. To find the innermost `step()`, the layer searched code objects for that name. To
notice a hook that clips, it used PyTorch's private copy-on-write flags, and still missed writes from C. And `nn.init`, a moving average or
an L2 penalty over `parameters()` changed the stand-in alone, in silence.

**The choice.** Give the stand-in values that show an effect, and look at the effect.

| question | how it is answered |
|---|---|
| Did a custom optimizer take its step? | The stand-in starts at 0 with a gradient of 1. If it or its state has changed when the step ends, the rows are pushed. |
| Did a hook change the gradient? | If there are hooks, they see 16,384, which must come out as it went in. |
| Was the parameter written to? | It holds a small mark that changes with each step. A lookup reads it only if its version has changed. |
| Does the loss depend on it? | Only one lookup gives it a gradient, of 0. Anything else that is not 0 comes from a penalty. |

PyTorch's own optimizers still push before their step, so an outage raises while nothing has changed. Pushing after every step would
have been one path fewer, but a NaN would then raise only after it had reached the dense layers. A custom optimizer's step does its
checks and waits for the last push first, and then hands its own to the thread that waits out an outage.

**What failed.**

- A gradient of 1 in every pass, and not only in a watched step, sent L-BFGS's dense parameters to NaN.
- A change to the gradient inside a step was taken as the optimizer's algorithm only if it used the parameter or its state. The random
  loops found that Nesterov's first step adds a buffer that is not in the state yet.

**What it cannot see.** A write that leaves the mark as it is, such as a clamp to a wide range, and an `nn.init` that skips parameters of
one dimension. A custom optimizer that skips a step but updates a tensor in the stand-in's state counts as having stepped.
