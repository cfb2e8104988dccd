# 4580: The last silent differences from PyTorch

**Problem.** [4410](../reviews/4410-silent-differences-and-racing-exits.md) left four cases in which a loop differed from plain PyTorch with no error. We wrote their tests first, and 65 cases failed.

## Sizes

A table has no number of rows, so no answer of `numel()` is true. But every program counts its parameters for a log line, so it cannot raise either.
The same sum may go to a log or to a limit. We tried to follow the number to its use, and a second reader took that out again. **Sizes are `int`, and remain a known issue.**

| the size is | what escapes it | what it breaks |
|---|---|---|
| a subclass of `int`. Chosen. | `0.1 * size` and sums, since Python does not ask it | YAML of one size, though not of a sum |
| a subclass of `float` | all of `math` | whatever needs an `int` |
| an `int` too large for a float, or a NaN underneath | nothing | `100.0 * trainable / total`, `%f` and JSON |
| a plain number, with clipping refused after any count | rates and losses | a log line beside any clipping |
| a class of its own ([the patch](../patches/4580-sizes-that-are-no-int.patch)) | `int(count)`, `==`, pickles | 17 of 24 ways to record a count |

We built the first and the last, and reasoned through the others. The last was on main for a short time. Arithmetic gave another unknown size, formatting showed it, and any other use raised.
To let logs through, it had to guess what its caller wanted: from lists of module names, from the caller's bytecode for a string's `%`, and from whether a bound was a power of 1,000. It also replaced `json.JSONEncoder.default` for the whole process.
[4300](4300-the-sealed-stand-in.md) had sealed the stand-in to be rid of such guesses.

Our wrong guess was that programs only format their count. The second reader gave a model's count to 24 ordinary uses, each followed by a step with `clip_grad_norm_`:

| result | uses |
|---|---|
| raised (11) | `yaml.safe_dump`, pydantic both lax and strict, msgpack, sqlite, `torch.tensor`, the `float` of `np.mean`, `float(n)`, `math.log10`, `n < 5_000_000`, `sorted` |
| wrong with no error (4) | `isinstance(n, int)` was false, NumPy and pandas made columns of objects, and `json.dumps(default=str)` wrote a string |
| raised at the clipping (2) | `int(n)`, `struct.pack` |
| worked (7) | f-strings, `%`, plain JSON, pickle, CSV, rich's file sizes, a product for FLOPs |

With the subclass of `int`, all 24 work for a sum, and all but YAML for a single size.

**What needs no guess.** The results of `isfinite` and its kin are sealed, and can be counted only if they are false of the rows that were not looked up.
And a count between a pass and its step already stopped `mul_` and `div_`. It now also stops `clamp_`, and `clip_grad_norm_` on one parameter by itself, which is how a limit for each layer is written.
`clip_grad_norm_` on a model's parameters is exempt, since Hugging Face's Trainer counts for its FLOPs just there. We first stopped `clip_grad_value_` too, and the random TorchRec loops failed: its clipping optimizer asks `numel() > 0` before it clips.
Extending the rule to any earlier count would refuse the common program that logs its size at the start and divides its gradients after accumulating.
`shape` cannot count as a read either, since every test of a gradient's shape asks for it.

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
