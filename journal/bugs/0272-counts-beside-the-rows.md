# 0272: One new table stopped all pushes to a node that was over half full

**How it showed.** A node's rows could take 6.2 GiB, and took 5.7. A table with 3 GiB of counts was created, and from then on every push to every table was refused. Pushes that came
right after the creation were still taken, and each of their IDs could allocate 4 KiB of counts beyond the rows' limit.

**Cause.** The rule of [161](0161-tables-that-do-not-fit.md) sees only the map, which does not know the rows.

**Fix.** Before it logs a creation, the catalog's leader compares the counts with what each node last announced (`NewCounts`). It adds those that it has let in since, so a burst counts in full.
If they do not fit, but a table was created or dropped too lately for the announcements to show it, it declines until they do. The rule of 161 still decides as the entry is applied.

**What is left.** A new leader judges only the nodes that it has heard, and rows that arrive in the same half second are not counted. That is the open bug of pushes that are under way.

**Test.** `test_counts_that_do_not_fit_beside_the_rows_are_refused_and_stop_no_pushes`.

**Cost.** On a node that is over half full, creating a table with `admit_after` can take 2 s longer.

**Attacked.** A second reader read it and ran its test. Drops that never pause for 2 s would keep a creation waiting that fits only by them, which costs time alone.
