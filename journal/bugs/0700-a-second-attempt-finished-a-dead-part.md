# 0700: A second attempt finished a part of the first, which had died

**How it showed.** Part 0/2 was killed between its claim and its manifest, so no part was finished. After a push, part 1/2 of a second attempt, with the same metadata, succeeded and completed the snapshot.
A restore gave rows of two steps. Before [540](0540-a-dead-parts-claim.md), the second attempt's part 0 would have been the one to finish.

**Cause.** A part that agreed with the claim created the claimant's manifest for it. The same metadata do not prove the same step, and the guard against second attempts looks only at finished parts.

**Fix.** Only a run itself creates its manifest. All other parts wait for the first part's, as those of another step already did. So the claim need not hold a manifest, and a run that fails before its own takes its files away.

**Cost.** A part that comes between another's claim and manifest waits half a second. If the claimant dies or hangs just there, those that wait fail after their `timeout`, unless that part is run again meanwhile.
The snapshot then lacks a part anyway.

**Test.** `test_a_second_attempt_does_not_finish_a_part_that_died_after_its_claim`. It replaces `test_a_part_finishes_the_one_of_its_step_that_died_after_its_claim`, which demanded this bug: it is the same history without the push.

**Attacked.** A further reader read the change and the replaced test, which had demanded the bug, and found nothing.
