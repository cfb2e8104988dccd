# 1310: `step()` pushes, and `push_on_backward` is explicit

**The problem.** `backward()` was promised to push, unless the loop called `attach`. So a loop that forgot the call was wrong, and the
layer could only guess at that and warn afterwards ([559](../bugs/0559-open-rows-pushed-before-clipping.md)). One row with SGD at a rate of 1, against plain PyTorch:

| loop | PyTorch | before | now |
|---|--:|--:|--:|
| clips to 1 | -1 | -5 | -1 |
| drops a bad batch by `zero_grad()` | -1 | -1001 | -1 |
| warms up | -0.03 | -3 | -0.03 |
| has an optimizer, and never steps | 0 | -1 | 0 |
| trains in `eval()` mode | -1 | 0 | -1 |
| leaves the module out of the optimizer, or gives it a rate of 0 | 0 | -3 | raises |
| keeps an EMA copy | -1.56 | -4 | raises |

**The choice.** A module has one of two modes, set when it is built. By default any optimizer that holds it pushes in its step, and
`backward()` raises if there is none. With `push_on_backward` a pass pushes when it ends. Deep copies and lookups during a pass raise,
so the code for copied optimizers and for nested passes is gone. So are the guesses at a loop's habits, and `accumulate(scaler=)`:
a loop with a scaler has an optimizer.

The training thread's time with 26 tables of 100 IDs, in ms a step, against the old layer with `attach`, in turns on a busy machine:
38.6, 31.9 and 33.8 against 32.3, 32.4 and 32.8 as 26 modules; 9.2, 8.7 and 7.5 against 6.1, 8.3 and 7.6 as one collection.

**Options that were weighed, and not built.**

- *Refuse an optimizer that holds a `push_on_backward` module.* `Adam(model.parameters())` beside such a module is a sound loop, like
  one with TorchRec's fused optimizers. It stays allowed. A changed rate raises before the push, and clipping raises after the first.
- *Refuse a table without `init`.* The README's loop has none, and trains well. Only rows that multiply each other stay at zero. So it
  raises once rows and gradients have all been zero for ten steps.
- *A stand-in of two dimensions.* TorchRec's `RowWiseAdagrad` cannot be built on ours, and fails with its own `IndexError`. But loops
  that group parameters by `ndim` would then no longer fit their saved optimizer states.

**Which thread called `backward()`.** On a GPU a pass ends on a thread of autograd's, and the old layer searched all stacks for the caller.
Now it is taken to be the thread that made the lookup. If that was outside its present `client.batch` block, and another thread has a
block, the push is refused. The two histories "I looked up, then entered my block" and "another thread looked up for me" look the same.

**What is still private.** PyTorch has no hook for a new parameter group, for a `GradScaler`, or for the end of a pass. Compiled autograd
never ran the last of these, and dropped the push without a word. That now raises.
