# 1056: Open: in memory mode, tables that have a few rows before their turns

**How it shows.** As in [897](0897-tables-faster-than-the-disk.md), if each table gets one row before the turns begin.

**What was tried.** The fix of [1055](1055-tables-that-were-empty-at-the-beginning.md) was run on it, and fails: each table has a row that the checkpoint must have, so none is left out, and each draft is given up as before.

**What was only considered.** The draft would have to part a table's old rows from its new ones.

| option | why not |
|---|---|
| Take a dropped table's pieces out of the draft | It is then never given up, but runs after the next table, which is dropped before it is written too. |
| Freeze the rows as for a snapshot | That takes memory for each new ID, and gives way near the limit, which is where tables take turns. |
| Copy the small tables at the beginning | That needs a bound, so it only moves the bug to tables of middling size. |
| Write only the records that a table had at the beginning | This could work, since a record's number never rises. But dividing a table numbers them anew, and counts for admission have no number. A mistake would lose old rows in silence. |

**Test.** `tables_that_have_a_row_ahead_of_their_turns_do_not_put_off_checkpoints` is expected to fail.

**Decided.** It stays a limit. One rule would do away with all the others: to hold new rows back while an overdue checkpoint is written. But then one slow disk stops a cluster whose mode was chosen for not waiting on disks.
