# 0540: A part that died after its claim kept the folder

**How it showed.** Part 0/2 was killed between its claim and its manifest. No part was finished, yet every later step was refused.

**Cause.** The claim settled the folder's step, one request before the manifest did. [323](0323-four-cases-that-stay-open.md) held that it cannot be taken away, since its run may only be paused.
But a paused run can be fenced, by taking the one name that it is about to create.

**Fix.** The claim settles only which part is finished first, and holds the claimant's manifest. Runs of that part race for the manifest's name, whatever their step. No other part creates its own until it has read the
winner's, and agrees. One of the claimant's step creates the claimant's manifest for it, so it never waits. One of another step waits for its own run of that part. Claims without a manifest, as of exports, bind as before.

**Cost.** The claim is as large as a manifest, and a part that comes between the two makes two more requests. A stranger that comes then learns so only after it has written its rows. If the parts of a later step are run one by one,
the dead one's must come first, as the error says: no other can take its name. A part that died after its claim may turn out to be finished, as one that died after its manifest is.

**Test.** `test_the_folder_of_a_part_that_died_before_its_manifest_can_be_used_again`, `test_a_part_finishes_the_one_of_its_step_that_died_after_its_claim`, and `runs_of_two_steps_that_wake_in_any_order_finish_parts_of_one`,
which tries 90 orders. Planted: `claim-taken-for-the-winner`. `test_a_part_that_is_killed_while_it_renames_its_files_leaves_the_folder_to_a_later_step` ended by asserting this bug, that part 1 of a later step is refused at its call.
It now asserts that this part alone is refused and leaves no file, and that it succeeds once part 0 runs too.

**Attacked.** Finishing the claimant's part for it let a second attempt mix two steps, and is undone: see [700](0700-a-second-attempt-finished-a-dead-part.md). Errors of the storage just after the claim were judged by reading only.
The test's new ending is as strict as the old. `stranger-part-published` and `claim-taken-for-the-winner` are caught.
