# 0156: A damaged entry cost a replica its sound rows

**How it showed.** By reading, for [the list of deletions](../decisions/0158-what-justifies-each-deletion.md). A replica read old entries back for one that lagged, and one could not be read.
It gave itself up, and with that its rows, which had that entry and were sound. With one replica during a move, or a sole voter after `recover`, they were the last copy of every push
since the checkpoint.

**Cause.** Damage in the log was treated alike during a replay, which needs the entry, and afterwards, when only others do.

**Fix.** A whole replica writes a checkpoint at once, and then drops its log up to the damage. Whoever lacks those entries takes a copy.

**Test.** The story `a_damaged_entry_does_not_cost_the_rows_that_have_it`.

**Cost.** The lagging replica waits for that checkpoint, and then for a copy.
