# 3100: A backup to S3 succeeded and lacked a file

**Found by** the reviewer of the code and the tester of backups, with a mock that answered one copy with the status 200 and an error in its body. The restore then said that a file was missing (27 runs of 27).

**Cause.** A rename in S3 is a copy and a deletion. The library notices only two error codes in such a body, so it deleted the only copy. Nothing looked for the files before the manifest was written.
The tester of leads found a twin: an error from creating the manifest was dropped if the manifest then existed, and so was a failed sync of its folder.

**Fix.** `Folder::rename` deletes the draft only once it has seen the copy with the right size, and otherwise copies again. Names are unique to a run ([3101](3101-an-export-with-the-failed-runs-rows.md)), so that cannot be an older file.
Before the manifest is created, a listing must pass the check that a restore makes. An error from creating the manifest always fails the run. A second sync would prove nothing, since Linux reports such an error only once.

**Cost.** One more request for each file in S3, and one listing for each part.

**Tests.** `test_a_copy_that_fails_after_its_status_is_made_again`, `a_part_whose_file_is_cut_short_gets_no_manifest` and `test_a_snapshot_fails_if_its_manifest_cannot_be_synced`.
