# 0196: A late run with another number of parts spoiled a finished folder

**How it showed.** Part 0/2 of a snapshot or an export hung before its first file. The job was run again as one part, and finished. Then the first woke and published
its rows and its manifest, and `restore` and `import` refused the folder.

**Cause.** The folder was checked only at the start, and a manifest was chosen for each `I-of-N` by itself.

**Fix.** The claim of [195](0195-parts-that-never-restore.md) holds the number of parts. The late run fails before its offer, and deletes its drafts.

**Tests.** `test_a_run_that_wakes_late_with_another_number_of_parts_spoils_nothing_that_is_finished`, `only_parts_that_agree_with_the_first_offer_are_offered`.
The first gives its snapshots metadata, without which [several parts are refused](0197-parts-of-two-steps.md) before they can hang.

**Cost.** That of 195.

**Attacked.** The test still fails on 0.2.0 with its metadata, so it is as strict as before. Nothing was found.
