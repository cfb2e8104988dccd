# 0405: A restarted writer was stuck if its `GradScaler` skipped the batch that it died in

**How it showed.** The next batch raised that it would pass one which some shards lack, in every further life.

**Cause.** A skipped step pushed nothing, not even its number.

**Fix.** A skipped batch is noted for each of its tables. Just before a later batch goes to the table, it is given up by a push without IDs. Doing so at once would lose the gradients of a loop that tries the same batch again with the lower scale.

**Cost.** One empty push for each skipped step and table. The shards that had the batch from the earlier life keep it.

**Test.** `test_a_restarted_writer_gets_past_a_step_that_its_scaler_skips`, `test_a_skipped_batch_can_be_tried_again`.

**Attacked.** By reading only. Nothing came of it.
