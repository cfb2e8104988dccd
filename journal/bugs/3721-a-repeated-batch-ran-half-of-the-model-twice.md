# 3721: A repeated batch ran half of the model twice

**Found by.** The tester of clients.

**How it showed.** After two failed calls of `progress`, a BatchNorm had counted its batch three times. In a `Join`, one rank's retry hung or aborted the job.

**Cause.** The pipeline called the model before the rows had come, so a lookup raised after earlier layers, and DDP's collectives, had run.

**Fix.** It waits for the batch's rows first, and pulls them anew if that has failed or they are out of date.
IDs that `ids` does not name are still pulled inside the model, with a warning. So `skip_next_broadcast` stays.

**Tests.** `test_a_repeated_batch_counts_once_in_a_batch_norm` and `test_one_rank_can_repeat_progress_in_a_join`.

**Cost.** Layers before the lookup no longer overlap with a pull that is late.
