# 1331: Frozen tables in checkpoints

**Problem.** `save` took the tables of all modules, and `load` restored them. A model that only read another job's table erased that job's acknowledged push.

Saving only the trained tables mends that case, but three others remain or are new:

| case | if `load` never restores a frozen table | if it restores all that it holds | chosen |
|---|---|---|---|
| An old checkpoint holds the frozen table | a new cluster gets no rows for it | the other job loses pushes | restore it only if it has no rows |
| The table was trained at the save, and is frozen at the load | an evaluation reads later rows | a second job takes the first one back | raise unless it has no rows; `tables=` decides |
| The model's own frozen table was left out, and the cluster is new | initial values pass for the model | the same | raise |

The second and third need to know what was frozen at the save, and where. The dense folder notes that in `_frozen.json`, under its checksums.

Saving frozen tables without restoring them would also cover the third. It was not built: every checkpoint of a small model would copy another team's largest table.

**Cost.** `load` learns whether a table has rows from the first page of its changes, which makes the replicas keep that table's changed IDs from then on, within their
bound. So it asks only in those three cases, and never on an ordinary resume from a new checkpoint. A count of rows would be better, once a client can get one.

**Not covered.** A module that is only ever called under `no_grad()` still counts as trained. Nothing tells it from one whose first step is yet to come.
