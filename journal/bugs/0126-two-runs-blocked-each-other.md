# 0126: Two runs of `recover` at once blocked each other

**How it showed.** Neither did anything until its timeout.

**Cause.** Each order threw away the other's roll call, which takes 2 s when a node is dead.

**Fix.** Another order waits while a roll call is under way. It is refused once the first has been carried out, and takes over 2 s after the first is no longer repeated.

**Test.** `test_two_operators_at_once_do_not_block_each_other`.

**Cost.** None.
