# 0242: A second attempt with the same metadata finished the first

**How it showed.** As in [197](0197-parts-of-two-steps.md), but with metadata that never change, such as the job's name. Rank 0 raised, rank 1 succeeded, and `restore` gave rows of two steps.

**Cause.** Rank 0 knew that this was a second attempt, and told only its caller.

**Fix.** A run that finds its own part finished, with the same tables and metadata, in a snapshot that is not, creates `_tried-twice`. A part that began after another was finished looks for that file before its cut,
and again before its claim, and fails. Parts that began with the first attempt go on, and readers ignore the file.

**What is left.** If rank 1 has written everything before rank 0 looks, or rank 0 never does, the folder sees the very requests of a rank that is late, which must succeed. No rule can refuse the one and not the other.
Each part is then still right for its own call, which is what is promised, and metadata that name the step rule it out.

**Tests.** `test_a_second_attempt_with_the_same_metadata_does_not_finish_the_first`, `test_a_part_that_is_run_twice_does_not_stop_one_that_began_with_it`.

**Cost.** To run all parts again at the same step no longer finishes the snapshot. Run only those that failed, or take a new folder.

**Attacked.** A second reader ran the retry with rank 1 first, which still mixes two steps: see [323](0323-four-cases-that-stay-open.md).
