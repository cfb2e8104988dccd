# 6302: Rows that were trained without writers passed for initial values

**Found by** the tester of the fixes to `Checkpoints` ([5143](5143-an-adoption-began-at-0.md)).

**How it showed.** In an empty folder `resume()` returned 0, and fresh dense layers trained on the rows.

**Cause.** Only positions and marks counted as signs of training, and a plain job leaves neither.

**Fix.** Each process counts the rows that it assigns. In an empty folder, a trained table with more rows than the ranks have assigned must be adopted. A count is needed, since a script may assign one padding row at every start. A flag on the servers for "has had gradients" would spare imports, but no table of 0.5.0 would have it.

**Test.** `test_rows_of_a_job_without_writers_or_a_folder_must_be_adopted`.

**Cost.** Rows that another process has imported need `adopt=True` in the first run. That run asks for each table's `stats`.
