# 3101: An export that was run again succeeded with the failed run's rows

**Found by** the tester of leads. The disk filled just before the manifest, the table was changed, and the next run exited with 0 and had the old values.
The same tester found that a failed backup's drafts kept their room, and kept out a backup with another number of parts.

**Cause.** Runs of an export shared the names of their files. To keep them apart, one manifest was *chosen*, and every later run published that one, however old. Drafts were deleted only after a success.

**Options.** The later run could finish the old part and then fail, but an interrupted export is meant to be run again. Snapshots already had a way in which each run publishes only its own rows.

**Fix.** Exports now take that way, and the choice is gone. Each run has names of its own, and the first manifest wins. A run that fails deletes its files. Drafts keep nobody out of a folder, and go when a part is finished.

**Cost.** The files of an export have 16 more digits in their names. Other programs that read an *unfinished* folder may see rows of two runs. The same holds if a rerun is killed between its manifest and its tidying, until it is run once more.
The drafts of a run that is killed still keep their room until the next success, since nothing tells it from one that is slow.

**Tests.** `test_an_export_that_is_run_again_has_the_rows_of_that_time` and `test_a_failed_snapshot_leaves_no_files_and_a_killed_ones_drafts_keep_nobody_out`.
