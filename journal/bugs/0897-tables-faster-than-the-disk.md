# 0897: Open at first: tables that take turns faster than the disk, in memory mode

**How it showed.** The story of [817](0817-checkpoints-put-off-for-good.md), with 20 ms more for each step of one disk. That replica finishes no checkpoint, so `recover` could go back by any length of time if only its disk were left.

**Cause.** Even a hurried draft sees two tables take turns, and is given up ([446](0446-a-checkpoint-of-tables-in-turn.md)).

**Fix.** None was tried at first. To finish the draft anyway leaves a checkpoint that may not fit the node. To hold new rows back until it is finished lets one slow disk stop a cluster that was chosen for not waiting on disks.
A draft that leaves out the tables which were made after it began would do, but its pieces would no longer be what their stamps say.

That is now done where no log goes with the checkpoint ([968](0968-an-overdue-checkpoint-leaves-new-tables-out.md)). It stays open for tables that exist before their turns.

**Test.** `tables_that_were_made_ahead_of_their_turns_do_not_put_off_checkpoints` is expected to fail.

**Later.** That test passes since [1055](1055-tables-that-were-empty-at-the-beginning.md). What is left is in [1056](1056-open-tables-with-rows-before-their-turns.md).
