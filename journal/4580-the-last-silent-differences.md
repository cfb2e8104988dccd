# 4580: The last silent differences from PyTorch

**Problem.** [4410](4410-silent-differences-and-racing-exits.md) left four cases in which a loop differed from plain PyTorch with no error. We wrote their tests first, and 65 cases failed.

## Sizes

A table has no number of rows, so no answer of `numel()` is true. But every program counts its parameters for a log line, so it cannot raise either.
The same sum may go to a log or to a limit. So the number must be followed to its use.

| the size is | what escapes it |
|---|---|
| a subclass of `int`, as it was | `0.1 * size`, since a float takes any `int` without asking |
| a subclass of `float` | all of `math`, which reads the value without asking |
| an `int` too large for a float | nothing, but `100.0 * trainable / total` overflows, and JSON shows its digits |
| a NaN underneath | nothing, but `%f` and JSON show NaN |
| a plain number, with clipping refused after any count | nothing, but a log line beside `clip_grad_norm_` raises |
| a class of its own | nothing, and Python asks it at each conversion. Chosen. |

We reasoned through the others, and built only the last. Arithmetic gives another unknown size, and formatting shows it. A tensor operation, `float()` and an ordering whose answer is not sure raise.
4410 had rejected this for two reasons. A share such as `100 * trainable / total` is simply another unknown size. And `json` has no protocol for a class, so we wrap the public `JSONEncoder.default`.
A string's `%` converts its operand just as `math.sqrt` does, so the caller's instruction tells them apart. PyTorch, TorchRec, Lightning and Hugging Face get plain numbers for their own buffers and summaries.
A shape is a tuple of ours, since `torch.Size` and NumPy would make plain numbers of its members. The results of `isfinite` and its kin are sealed, and can be counted only if they are false of the rows that were not looked up.

**What no check can follow.** Python demands a real `int` of `int()` and `len()`, and logs call those too, so they cannot raise. Clipping and scaling raise afterwards, but a dense rate or a loss's weight that comes from `int(count)` does not.
A total may be compared with a power of 1,000 or 1,024, since that is how a log line picks its unit, and nothing tells that `if` from one that picks a setting. `==`, a pickle, a framework's summary and the plain tensors of `zeros_like` and `state_dict()` give the shown count too.
Refusing these would refuse log lines. In each, the program has asked for the count that its log shows, which has one row for each module.

## Clipping in a declared step

4410 said that no check can tell clipping from an algorithm. That is true, and need not be known: both can be refused, since the `stand_in` can always go to a `torch.optim.SGD`.
A norm in such a step was wrong for the dense layers too, since it left the rows out. So the gradient and whatever is computed from it now allow only arithmetic element by element.
The optimizer's state is not followed, so LAMB's trust ratio works. Nor is `grad * factor` refused, which every momentum has, even if the factor came from a norm before the step.

The push used to come first, so a refusal would have come after an unclipped push. Holding back only the first step's would miss clipping that begins after a warm-up.
So a declared step now does as a wrapper's does: it checks and waits first, and queues its push at the end. In an outage it raises one step later than before, still before any dense layer moves.

The price: of 131 optimizers in `pytorch-optimizer`, 74 push three whole steps with `plain=True`. 37 raise by this rule, mostly for a norm, a sum or a mean. The other 20 failed for other reasons, such as arguments that our loop did not give.

## Childless modules

In TorchRec a collection has a child for each table. Giving ours children fails either way: if a child's `parameters(recurse=False)` has the `stand_in`, loops that build an optimizer's groups get it many times, and if not, a loop that clips by it misses the rows.
Refusing every collection that is clipped alone would refuse a model that is nothing else. But a program can find childless modules only by a walk. So a collection notes `modules()` and `children()` from outside PyTorch,
and after that its own `parameters()` cannot be clipped alone. A parent's can. A recursion over the private `_modules` alone is not seen.

## A trainer that resumes on the live rows

A worker that restarts on the live rows loads inside `keep_rows()`, and then picks its own batches. A trainer loads and trains inside the block, and picks its checkpoint's. So a push without a number raises in a block that has loaded a `stand_in`'s key,
unless `embedps.torch.load` has taken the rows back since the thread's last push. A stream that does not repeat says so with `new_batches=True`. We do not check that the two folders are of one step, since a trainer's checkpoint has no mark of ours.

## A child's exit

`test_no_worker_decides_by_its_share_of_the_gradient` once failed with a rank's exit code of 1, and its output was not kept. It passed 15 of 15 runs here on an overloaded machine, so the cause stays unproved.
We did narrow it. `torch.multiprocessing.spawn` reports whatever the test's body raises with its traceback, and a crash with its signal. A bare code of 1 came in our trial when the child's import failed, and the package was being edited during that run.
The only other source is our own exit after a lost push or snapshot. This test takes no snapshot, flushes and closes its client in the body, and would have printed a warning.
