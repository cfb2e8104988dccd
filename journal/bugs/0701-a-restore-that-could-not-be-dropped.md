# 0701: A restore that could not be dropped held up push after push

**How it showed.** A restore had stopped, the catalog was down, and others' new rows needed its memory. Each of their pushes waited 5 s for the drop, one after another.
Of thirty such pushes, the last had no turn in 90 s, and those to rows that exist stood behind them.

**Cause.** The wait was counted for each want. And the node spoke of the restore only at ticks at which it was crowded.

**Fix.** A node remembers that it has given a restore up, until the tables are gone (`Memory::judge_restore`). Wants wait only in the first 5 s of that, and are then declined at once.
It goes on telling the catalog, which so drops the tables as soon as it is back.

**Cost.** If a drop takes more than 5 s, pushes that need its memory are refused until then, where a later one could have waited.

**Test.** `test_a_restore_that_cannot_be_dropped_does_not_hold_up_push_after_push`, `a_restore_stays_given_up_until_it_is_gone`.

**Attacked.** By running, with the catalog paused instead of killed. Thirty pushes that needed the restore's memory were refused, and one behind them was saved, within a second. After a restart of the node that took 8 s, since it waits once more.
Both times the catalog dropped the tables when it woke, the node stayed within its limit, and a later restore worked. By reading: a want could wait without end only for staged rows that belong to no staged table, and the next measure ends that.
