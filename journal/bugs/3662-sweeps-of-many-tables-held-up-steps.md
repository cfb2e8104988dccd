# 3662: Sweeps of many tables held up every step

**Found** by the tester of tables.

**How it showed.** Beside 500 small tables that expire in a month and one that expires in 16 s, a step of one row took a second on a busy machine, and expiry was late.

**Cause.** The one table cuts each second's sweep into 32 parts. Each part sorted a whole segment of every table's index, to find the rows of a range that nearly always had none.

**Fix.** One look at a segment notes the rows that could expire before the pass leaves it, and later sweeps check only those. Each is judged by its present mark, so nothing expires early.
A sweep deletes the same rows as before, so this needs no level.

Only to leave out the sorting would still list 16,000 segments a second. To sweep small tables in one part would let an entry's effect depend on counts of rows, which a copy lacks.

**Tests.** Those of `store/due.rs` count the segments that a pass lists, which were 3,200 and are one, and hold each sweep to a model.

**Cost.** Eight uncounted bytes for each old row of one segment, so at most 26 KiB for a table.
