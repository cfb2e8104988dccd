# 4581: A second reading of the last PyTorch refusals

**Problem.** [4580](../decisions/4580-the-last-silent-differences.md) added four refusals. A reader who wrote none of the layer took out the one for sizes, as that entry tells, and then tried to break the other three.
Each row below was guessed from the code, and its test failed before the fix.

| the program | what happened | now |
|---|---|---|
| a wrapper around several declared optimizers, in an outage | an inner step waited and raised after others had pushed, so the repeated step would push those twice | only the outer step waits |
| a declared step in a daemonic process, repeated after `PushUnconfirmed` | the rows got the push twice | a queued push is noted as soon as it is accepted |
| a declared step that catches the refusal of its clipping | the unclipped gradient was pushed, with no error | the step raises at its end |
| `torch.mul(grad, factor, out=grad)` in a declared step | the rows missed the factor, with no error | raises |
| a declared subclass that calls the step of `Adamax` or of a fused `AdamW` | raised needlessly | a step of `torch.optim` is not watched |
| `grad.cpu()` or `multiply` in a declared step; `cpu()` or `max()` of `isnan` | raised needlessly | work |
| a loop over `model.modules()` that initializes layers, and later `clip_grad_norm_(collection.parameters())` | raised needlessly | works |
| a search for childless modules by `_modules` alone | one factor for all tables, with no error | raises |
| a replay with `push_on_backward` whose pass ends on another thread, as on a GPU | the block was not seen from that thread, so it replayed with no error | raises |
| `load` of one step, and a trainer's checkpoint of another | trained on, with no error | raises |

## Two decisions

**A walk counts only if it asks the collection for its children.** Nearly every program walks `model.modules()` at some time, and only a search for leaves goes on to ask each module.
A collection that is itself the root of a walk still counts, since `len(list(it.modules())) == 1` is such a search. The price is a search that compares only the names from `named_modules()`, which is now unseen.

**A trainer's checkpoint is matched by its dense parameters.** We considered a stamp in the `stand_in`'s entry, but optimizers and casts change that element, and older checkpoints lack it.
So `load` keeps a checksum of each dense parameter, and a later `load_state_dict` of that model compares them. That costs a pass over the dense parameters for each module that encloses one of ours, at a load only.
It needs the model itself, so a `load` into a plain `state_dict` goes unchecked, as do sharded parameters and ones whose dtype has changed.

`grad * factor` in a declared step stays unseen, since it is also how `lr * grad` is written. These three are in the README's known issues.

## The tests that 4580 changed

- The fault test `test_a_declared_step_that_raises_in_an_outage_can_be_repeated` takes three steps instead of two. The old count followed from a push that came first, and the docs now give a declared step the background's one more push.
  It asserts all that it did, and which step raises, so it is as strict. But its writer would hide a repeated push in either form. A new test runs the same outage without a writer, and with a wrapper it found the first row above.
- The test of a factor from the size had become weaker, since its root went through `int()`. It is as it was before.
- The test of a load after training passes `new_batches=True`, which does not touch what it asserts. The trainers' tests only gained cases.
