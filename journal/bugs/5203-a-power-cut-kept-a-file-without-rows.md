# 5203: After a power cut, Lightning's surviving file had lost its rows (L111)

**Found by** the tester of outside libraries.

**How it showed.** A copy of the disk's image, taken just after a save, had the older file. Its rows, on other storage, were gone.

**Cause.** Lightning syncs nothing. Its write also goes through the system's temporary folder, so across file systems it copies over the old file, and it swallows a `PermissionError`. We deleted the old rows as soon as it returned.

**Fix.** We write the file ourselves: beside its target, then a sync, a rename and a sync of the folder. A removal is synced too. Only then do rows go.

**Test.** `test_rows_are_deleted_only_after_the_new_file_is_synced` in `tests/pytorch/test_lightning_checkpoints.py`. It checks the order of events. The tester's case cuts the power of a loop device.
