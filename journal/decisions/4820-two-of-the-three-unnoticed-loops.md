# 4820: Two of the three unnoticed loops now raise

**Problem.** [4581](../reviews/4581-a-second-reading-of-the-pytorch-refusals.md) left three loops that differ from PyTorch with no error, and [4580](4580-the-last-silent-differences.md) the stand-in's size.
We asked of each whether a refusal or a mechanism was left that needs no guess.

| case | what we did |
|---|---|
| a trainer resumes on the rows of another step | Fixed. The check passed whatever it could not compare. Now a step needs proof. |
| a search for childless modules by their names | Fixed by a refusal: a program that has read `named_modules()` cannot clip a collection alone. |
| `grad * factor` in a declared step | Open. It is the very call of `lr * grad`, so any rule would refuse every optimizer, or guess. |
| the stand-in's size | Open. `numel()` must give an `int` or break logs, and Python does not ask an `int` on the right of a float. |

**The proof.** A stand-in's entry in a `state_dict` now knows the model that it came from, so `load` finds the model behind a plain `state_dict` too.
Checksums are kept by layer, of this rank's shards, and in the three dtypes that a trainer may cast to. That is up to four passes over the dense parameters at a load, where it was one for each enclosing module.
The trainer's model must have a parameter that trains and has the restored value, and none that differs. A load in place is compared at the push.

**The price.** A model without a dense parameter that trains has no proof, so it resumes through `Checkpoints`, or with `new_batches=True`.
And 4581 had let a walk over `named_modules()` pass, since it is mostly harmless. The harmless loop and the wrong one make the same calls, so both now raise, and name `nn.ModuleList([collection])`.
We also considered a child for each table that only `named_modules()` shows. A loop that skips modules without parameters would then leave the rows unclipped, which is worse.
