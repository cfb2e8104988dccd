# 4283: A snapshot of all tables outlasts a drop

**The problem.** In a trial as a user, dropping an experiment's clone failed the running backup of all tables. A drop frees a table's rows in every cut too, so the next page was refused, and the error named no table.

**What we chose.** The reader passes over a table that is gone. The manifest keeps it in its list, since shared files name tables by their place there, and adds it to `left_out`. A table that any part has left out is in no restore and no `recover --from`.
The snapshot still fails, and now names the table, if the caller asked for that table, or if a restore has replaced it. Such a table is still in use, and whoever goes back to the snapshot would expect it to go back too.

| Option | Why not |
|---|---|
| Keep the rows until every cut has been read. | People drop a table to get its memory back at once. |
| Cut again without the table. | A snapshot promises the moment of its call, and its workers have gone on since. |

**What is left.** Shared files keep the rows of that table that had been written. Other programs that read the folder see them.
