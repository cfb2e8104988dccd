# 3301: `recover` preferred a later term to committed pushes

**Found by** the tester of known limits. After a rollback that nobody had noticed, `recover` kept a replica with 3 pushes, and discarded a retired replica's checkpoint with 116.

**Cause.** A replica that retires applies its whole log, so its checkpoint gave way to any later term, as in an election. Nothing said how many of its pushes were committed.

**Fix.** The replica notes that count when it retires, and its report and its checkpoint carry it. A log that cannot hold so many neither overrules it nor counts as containing it.
A flag for "all were committed" would not do, since under load the last few never are.

**Cost.** A word in a checkpoint's head, and a field in reports from level 2 on. At level 1 the choice is as before for a retired replica.

**Tests.** `a_later_term_never_beats_more_pushes_that_were_committed` and `test_recover_keeps_the_checkpoint_with_the_most_pushes`.
