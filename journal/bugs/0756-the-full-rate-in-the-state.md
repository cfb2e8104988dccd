# 0756: An optimizer's state did not tell the rate that it was made with

**How it showed.** See [558](0558-resuming-with-another-rate.md): made with 0.1 and loaded into one made with 10, it moved the rows 100 times too little. A deep copy in the middle of a schedule by hand began at the full rate again.

**Cause.** That rate was kept beside the optimizer, for fear that a key of ours would make `torch.distributed.checkpoint` refuse older states. But it refuses 0.2.0's models already, for their lack of `stand_in`, and `load` can pass over both.
A file of its own in `save` would have left out `torch.save`.

**Fix.** The group keeps the rate as `embedps_full_lr`, so it goes wherever `lr` goes, and a resume is right whatever the new optimizer was made with. A state without it is accepted only if it began at our rate. Otherwise the step raises until the user sets the key.
A load in place leaves our own key in a state whose files lack it. So a state also has a copy of `lr`, which then does not match.

**Cost.** Two keys. A state of 0.2.0 after a plateau, a schedule by hand or `OneCycleLR` needs that one line, and so does a state whose `lr` was edited, unless it has `initial_lr`. An optimizer that is made from the groups of another keeps their full rate.
A state of 0.2.0 that was lowered to exactly the new optimizer's rate passes for one that began there. If its rows had followed, [755](0755-a-rate-that-0-2-0-has-changed.md) asks for their rate.

**Test.** `test_an_optimizer_that_is_resumed_with_a_higher_rate_and_no_scheduler_is_right_or_refused`, `test_the_full_rate_goes_wherever_the_dense_one_goes`, `test_a_state_without_the_full_rate_must_have_begun_at_ours_or_be_told_it`.

**Attacked.** By running: a state, `save`, an old state and, where they allow it, a copy, each into an optimizer with the same rate and with another. That for SGD, a rate that is a tensor, two wrappers that share groups, `ZeroRedundancyOptimizer` and two of TorchRec's,
and a flattened state of `torch.distributed.checkpoint`. It found [878](0878-an-old-state-loaded-into-a-copy.md). TorchRec's with `save_param_groups(True)` refuse an old state for its lack of the key, which the changelog now says.
