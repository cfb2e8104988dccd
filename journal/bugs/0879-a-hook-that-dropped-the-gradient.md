# 0879: A hook that dropped the gradient was passed over

**How it showed.** A `register_prehook` on each parameter's node returned `(None,)`. The dense layers stood still, and the rows moved.

**Cause.** [758](0758-hooks-that-wrote-unseen.md) took that for `None`, which leaves the gradient as it is.

**Fix.** It is refused as any other change.

**Cost.** None.

**Test.** The case "to nothing" of `test_other_hooks_that_clip_are_refused`.

**Attacked.** By reading only. A hook that returns nothing, or what it was given, still passes. Nothing was found.
