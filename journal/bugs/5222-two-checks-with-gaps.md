# 5222: Clipping by a layer's names, and a cast layer, escaped their checks (K16)

**Found by** a reading of the journal, and then of the code.

**How it showed.** A generator over `named_parameters(recurse=False)` clipped all of a collection's tables by one factor. And a trainer resumed from another step than the rows', if the layers that differed had been cast to `float64` or sharded after `load`, and an idle one had not.

**Cause.** Any generator counted as a whole model's. A parameter that could not be compared was passed over. [4820](../decisions/4820-two-of-the-three-unnoticed-loops.md) had closed the other ways.

**Fix.** A collection notes whether the program has last reached its stand-in as one layer's own. A parameter that trains, and was restored in another shape or dtype, now refuses the step. A loop that groups the names from the whole model's `named_parameters()` into generators of its own is still unseen.

**Test.** `test_a_collection_is_clipped_as_a_whole_but_not_as_one_layer` and `test_a_layer_that_cannot_be_compared_is_not_vouched_for_by_an_idle_one`.
