# 6307: `plain=True` refused a momentum that is a constant in the code

**Found by** the second reader of [5220](5220-a-factor-in-a-declared-step.md).

**How it showed.** `0.9 * mean + 0.1 * grad` raised, although it had worked in 0.5.0.

**Cause.** Only the optimizer's settings could explain a factor.

**Fix.** This is the option that [decision 5230](../decisions/5230-two-refusals-that-stay.md) had not built. A mode of PyTorch's notes which tensors the step has multiplied by which number. A factor is a momentum's if its product is added to a tensor that was multiplied by 1 less the factor, and that is not the parameter. So is one of state that begins as a copy of the gradient.
Any other factor raises when the stand-in is written to, or at the step's end, and so before the push. A constant learning rate stays refused, since that is the very call of 5220.

Our first version lost the dense layers' first step under `torch.compile`, which had compiled the mode's method by itself. `test_a_declared_descent_trains_as_pytorch_does` caught that, and the compiler now skips the method.

**Test.** `test_a_momentum_in_the_code_is_not_for_the_rows`, and three new products in `test_a_declared_step_that_clips_pushes_nothing`.

**Cost.** The mode takes each operation through Python. It is on in an optimizer's first step, and later only if that optimizer has needed it.
