# 0940: A copy took the place of a former member's checkpoint

**How it showed.** Former members saved pushes and lost their logs. The present members invited one of their nodes, and the copy's checkpoint replaced what was left of those pushes ([887](0887-pushes-that-nobody-can-check.md)).

**Cause.** Only a running replica could ask the members whether they have its pushes. To bar every copy over such a checkpoint would have stopped ordinary repairs.

**Fix.** The node asks on the checkpoint's behalf, with the note of a replica that parts (`node/relics.rs`). It turns invitations down until the members are sure that they have [its pushes](0941-a-checkpoints-pushes-halted-nothing.md).
It asks only if most of the checkpoint's voters are no members any more, so most repairs are as they were.

**Cost.** Such a repair waits for one more invitation. If the members have forgotten so old a leader, it waits until the folder is emptied, and `status` says so. The same holds for a checkpoint of 0.2.0 whose last entry they lack.

**What is left.** Pushes after the checkpoint's beginning were not asked about, until [1010](1010-pushes-in-a-damaged-log-halted-nothing.md).

**Test.** `no_copy_takes_the_place_of_a_former_members_checkpoint`, unchanged, `a_copy_takes_the_place_of_a_checkpoint_whose_pushes_the_members_have`, `status_tells_how_to_be_rid_of_a_checkpoint_that_nobody_can_judge`, and the planted bug `copy-replaces-unjudged-checkpoint`.

**Attacked,** with stories, and nothing was found. A leader was cut off under load, and it and a second voter were replaced. It returned without its log, with a damaged checkpoint, or both, and was needed for a repair while leaders changed.
That ended each time and halted nothing, also in memory mode, and with a `recover` before or during its absence. So did such a repair over the checkpoints of a real 0.2.0.
