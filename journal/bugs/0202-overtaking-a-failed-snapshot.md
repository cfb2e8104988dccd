# 0202: The folder of a snapshot that was killed while it renamed its files

**How it showed.** A snapshot was killed after its offer, and `restore` found no finished one. The next call into that folder finished the earlier snapshot, raised, and took none.

**Cause.** Only the chosen manifest could ever be published, since its run may be hanging and may wake. That suits an export, which is of no particular step.

**Fix.** A snapshot that finds a choice overtakes it. Its rows get names of its own, which the chosen run neither writes nor deletes, and it deletes nothing of that run's until a manifest is there.
So whichever creates the manifest has all its rows, and the loser's are deleted afterwards.

**Tests.** `test_the_folder_of_a_snapshot_that_failed_can_be_used_again`, whose count of requests includes those of [the claim](0195-parts-that-never-restore.md), and
`test_a_snapshot_may_hang_at_any_request_and_its_folder_takes_a_later_one`.

**Cost.** One more listing for each part. A run that is killed just after it has overtaken another leaves that one's files, which a restore ignores. With several parts, the claim still keeps the folder for the same tables and metadata.

**Attacked.** It did not help one of several parts. Now every run has names of its own, and none is chosen: see [241](0241-a-killed-part-kept-its-folder.md).
