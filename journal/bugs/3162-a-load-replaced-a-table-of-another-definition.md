# 3162: A load replaced a table of another definition

**Found by.** The tester of the PyTorch layer, and the tester who worked as a user.

**How it showed.** `load` succeeded, the live rows were gone, and the next lookup raised `TableNotFound`.

**Cause.** Definitions were compared after the restore, and a difference was ignored.

**Fix.** `SavedTable.fits` compares them from the manifest, on every rank, before the restore.

**Cost.** None.

**Test.** `test_a_table_with_another_definition_stays`.
