# 3923: `recover` gives a writer's name back to a fenced process

**Found by** the tester of pairs of operations.

**How it shows.** In memory mode, a new process takes a writer's name after the last checkpoint, and all nodes crash. After `recover`, the new process gets `Fenced`.
The old one can push again, if it still runs and has not heard that it was fenced. A shard that was not recovered still refuses it.

**Cause.** The holder of a name is part of the shard's state, and goes back with the checkpoint.

**What was tried.** A shard that starts from a checkpoint alone voided every holder. The old process then stayed fenced, but so did the new one, and so did every
writer whose name had not changed hands: `test_a_writer_is_warned_and_stopped_after_recover_from_a_damaged_checkpoint` failed with `Fenced`. Each `recover` in memory mode
would end all named writers, which are promised to need no restart. That is worse than the bug, so it was dropped.

Two other ways were considered, and not built. The live process could repeat its request to take the name, but the old one may come first, and of two that took it since
the checkpoint the earlier could win. Or `connect` could record each change of holder in the map, as `forget_writer` does. That would be right, but it makes every restart of a worker a change of the map, which waits for the catalog.

**Fix.** The price was accepted later, and `recover` now fences every writer. See [4240](../decisions/4240-a-shard-believes-only-its-own-log.md).

**Test.** `tests/writers/test_recover_fences_writers.py`.
