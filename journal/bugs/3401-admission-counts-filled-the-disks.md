# 3401: Admission counts filled the disks

**Found by.** The tester of tables.

**How it showed.** A table without a row, but with 8 million `candidates`, filled disks of 200 MiB. All pushes then waited.

**Cause.** Only `max_rows` was compared with the disks, though no push is refused for counts either.

**Fix.** Creations, alterations, restores and clones compare the counts with the disks too.

**Test.** `test_counts_on_disk.py`.

**Cost.** Such a table waits until a new leader of the catalog has heard the nodes.
