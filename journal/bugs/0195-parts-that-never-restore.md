# 0195: Parts that all succeeded, and could not be restored

**How it showed.** Two parts were written with all tables, and somebody created a table between them. Or their metadata were equal, with the keys in another order.
Both reported success, and `restore` refused the folder for good.

**Cause.** No part looked at another. Only the reader compared them, and it compared the metadata as text.

**Fix.** A run that has drafted its rows creates `_claim.json`, which only one can, and offers its manifest only if it agrees with a manifest in the folder or, if there is none, with the
claim (`export/claim.rs`). The claim is deleted once a manifest is there, so a finished folder is as it was in 0.2.0. Metadata are compared as values, with numbers as text, since two
large offsets can round to one float.

A claim at the start of a run would fail sooner, but any failure would then bind the folder to the metadata of a step that is past.

**Tests.** `test_a_snapshot_whose_parts_have_all_succeeded_can_be_restored`, `test_a_part_that_does_not_belong_fails_and_the_right_one_still_finishes_the_snapshot`,
`test_of_parts_that_race_for_a_folder_only_those_of_one_snapshot_succeed`. `test_the_folder_of_parts_that_failed_takes_those_of_a_later_step` holds what was true before.

**Cost.** Four or five more requests to the storage for each part. A wrong part fails only after it has written its rows. A part that is killed between its claim and its manifest
leaves the folder to runs with the same number of parts and, if there are several, the same tables and metadata.

**Attacked.** Three runs raced for one folder, and one won each time (`test_of_three_snapshots_that_race_for_a_folder_one_succeeds_and_is_restored`). A part was killed at each of its requests, and the claim came too early: see [241](0241-a-killed-part-kept-its-folder.md).
