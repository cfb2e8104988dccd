# 3912: A restore still replaced a table that was renamed into its way

**Found by** the tester of features in pairs.

**How it showed.** A swap came while the restore read its manifest, or a rename while `--drop-first` checked the files. The restore exited with 0, and a table that no snapshot held was gone.

**Cause.** The catalog ends a restore at such a rename, but only while its tables are staged. The first case came before that, and in the second the command staged them anew.

**Fix.** The restore notes the tables before it does anything else, and compares their names before it drops any, and again before it puts its own in place. It did that only for tables that were given as objects.

**Cost.** Two more requests to the catalog.

**Test.** The last two of `test_restore_beside_renames.py`.
