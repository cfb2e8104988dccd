# 3820: A wrapper that raised held back an update

**Found by.** The developer who fixed 3730.

**How it showed.** A wrapping optimizer raised between two inner steps whose modules share a table. A flush returned without the first one's update, which was lost if no step followed.

**Cause.** A table takes one push for a step, so the first gradient waited for the second. PyTorch has no hook for a step that raises.

**Fix.** The public `step` of such an optimizer's class is wrapped, and pushes what is owed when it raises.
A writer cannot do that at once: its table takes one push for a batch, and `resume` would then skip the batch's other half.
Its push waits for the thread's next batch (at first also for a flush or close: see 3970). A repeated step takes it along, and a `resume` drops it.
If the error ends the program, the position still asks for the whole batch. Also, what is owed is now forgotten only once its push is accepted.

**Tests.** `test_held_inner_steps.py`.

**Cost.** One more function call in each step of an optimizer from outside `torch.optim`.
