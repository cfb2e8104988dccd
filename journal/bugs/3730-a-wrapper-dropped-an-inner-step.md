# 3730: A wrapper dropped an inner step

**Found by.** The tester of the PyTorch fixes.

**How it showed.** A wrapping optimizer stepped its first part, the second raised, and the loop went on. The first part's rows never got their update.

**Cause.** Since 3720, the outer step held back all gradients until all of its modules had stepped, and the next step began by forgetting them.

**Fix.** An inner step pushes at once, except to a table that a module shares which has yet to step. If the outer step raises while it holds such gradients,
the next step pushes them first, with their own batch's number. They cannot go sooner, since PyTorch has no hook for a step that has raised.
At first, each part's push waited for its turn. In an outage the second then waited without end, as `test_torch_rank_outages.py` showed. So they are queued.

**Tests.** `test_torch_inner_steps.py`.

**Cost.** A wrapper may make one push for each part, though still one for each table.
