# 4281: A table remembers which settings were altered

> **Partly superseded** by [4570](4570-the-last-wrong-answers.md). An `alter` that recorded no settings now excuses no difference.

**The problem.** In a trial as a user, an operator altered only `max_gradient`. A job that then asked for `lr=0.01` trained at 0.1, with no word. After an `alter` of `max_rows`, an expiry of a day stayed 30 days.
[1720](1720-altering-a-table.md) had a definition remember three aspects, and compare nothing in one that had changed.

**What we chose.** From level 3 on, a definition also lists the settings of those aspects that are known to be as they were created. They are still compared. The list is of the unaltered ones so that an empty list is exactly the old meaning.
So nothing migrates, and to send a definition to an earlier worker or cluster is to empty the list. A snapshot or an export of such a table has a new format.

| Option | Why not |
|---|---|
| Remember every earlier value, and accept only those. | It is stricter, but a definition would grow with each `alter`, and every map, log and manifest carries it. |
| Remember the first definition. | A worker may also restart with the second. |
| Raise for tables that 0.4.0 has altered. | That release promised that workers may restart with the old definition, and nothing stored says which setting changed. The upgrade would stop them. |

**What cannot be known.** For an aspect that was altered before level 3, every setting counts as altered for good. `client.table` prints a warning that names each one that differs. The other aspects are compared setting by setting.

**What failed.** The first version left the list in the map at level 1, whose edits take another branch. The test on a folder of that level caught it.
A setting that is switched off must count as its default. Otherwise adding `max_rows` would excuse `evict` too.
