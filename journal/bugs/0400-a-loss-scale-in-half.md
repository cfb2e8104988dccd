# 0400: In a model in `.half()`, rows were pushed with their loss scale still on

**How it showed.** With 10,000 rows and a fixed scale of 1,024, each moved 1,024 times too far.

**Cause.** Their norm was infinite in float16, so dividing it changed nothing.

**Fix.** A division goes to the rows, in float32 ([397](0397-any-change-was-a-factor.md)).

**Cost.** None.

**Test.** `test_a_model_in_half_is_unscaled_whatever_its_norm`.

**Attacked.** By reading only. Nothing came of it.
