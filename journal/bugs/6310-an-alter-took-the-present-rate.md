# 6310: An `alter` put the present learning rate into the definition

**Found by** the tester of the fixes to backups and copies ([5436](5436-gaps-in-the-name-fence.md)).

**How it showed.** After `set_lr(0.125)` and `alter(max_gradient=10)`, `table.optimizer.lr` was 0.125.

**Cause.** The record had one rate for the definition and for the table.

**Fix.** `TableEdit::AlterAtRate`, at level 4, leaves the definition's rate alone. It is sent if the caller has not named the rate and the two differ. Below level 4 it becomes the old edit. Two requests would have needed no level, but pushes between them would have had the wrong rate.

**Test.** `test_the_definition_gets_the_present_rate_only_if_that_is_named`, and `the_present_rate_enters_the_definition_only_if_it_is_named` in the table crate.

**Cost.** One more kind of edit.
