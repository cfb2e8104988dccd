# 0049: One run of an export publishes

> **Partly superseded** by [1353](1353-an-import-refuses-what-it-cannot-know.md). An import now reads subfolders, and refuses an ID that is in two files.

**Problem.** At b37f62a every run of a part deleted the files of earlier runs, and wrote its own under the same names. A run that hung, and woke
after its retry had finished, overwrote or deleted the retry's files. A check before each write would not help: a run can hang between the two.
The folder must also stay right for `pandas.read_parquet`, which reads every visible file and knows no manifest.

| option | |
|---|---|
| A lock or a lease | A run that hangs with it either blocks its retry, or wakes and writes without it. |
| Rename a whole folder | S3 cannot, and the parts share one folder. |
| Names of its own for each run, and a manifest that only one can create | Right for `import`. But pandas reads a late run's rows as well, for good if that run is killed. |
| **Hidden drafts, one choice, and steps that anyone may repeat** | Kept (`export/src/publish.rs`). |

It costs a copy inside S3 for each file, and needs conditional writes or hard links. Drafts of dead runs stay until the part is finished: a run that
deleted them earlier could hang first, and then delete those of the chosen run.

**The test** holds up a run at each of its requests to S3 in turn, lets a retry finish, and wakes it. It found that a retry left the choice behind if the
first run hung just after writing the manifest.

**Import** refuses subfolders rather than reading them. Those are often partitions by day, which repeat IDs, and the row that won would be a matter of chance.
