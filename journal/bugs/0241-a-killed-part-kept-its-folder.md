# 0241: One of several parts, killed while it renamed its files, kept the folder for good

**How it showed.** Part 0/2 was killed while it renamed its files, which in S3 means copying them. No part was finished, yet every later step wrote all its rows and then failed. So would every `embedps.torch.save`, whose dense name is new each time.

**Cause.** [202](0202-overtaking-a-failed-snapshot.md) overtook the choice, but the [claim](0195-parts-that-never-restore.md) was made before it, and cannot be overtaken.

**Fix.** A snapshot makes no choice any more. Every run renames its files to names of its own, then makes the claim, and then creates the manifest. One that is refused deletes its files. A folder that is
spoken for refuses a stranger at the call, before the cut.

A run that dies in the three requests between claim and manifest still keeps the folder. So does one that dies just after its manifest, which nothing can prevent.

**Test.** `test_a_part_that_is_killed_while_it_renames_its_files_leaves_the_folder_to_a_later_step`. `test_the_folder_of_a_snapshot_that_failed_can_be_used_again` again hangs after three requests, as it first did.
`test_an_unfinished_or_damaged_snapshot_changes_nothing` finds its file by the new name.

**Cost.** All files of rows have a tag in their names. Readers go by the manifest, so those of 0.2.0 still load. A part that begins after another has claimed the folder makes up to seven more requests.

**Attacked.** A second reader killed a part just before and just after its claim. The second is in [323](0323-four-cases-that-stay-open.md).
