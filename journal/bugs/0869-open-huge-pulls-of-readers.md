# 0869: Open at first: a read token's huge pulls slow training

**How it shows.** Beside eight connections with pulls of a million IDs of one shard, a worker keeps 5 to 9% of its steps. Before [868](0868-readers-ahead-at-the-rows.md) it kept 1%.

**Cause.** A pull is one job, and a shard's jobs keep their order. So each step waits for up to one such pull for each thread, however long that takes.

**What is left to try.** A smaller limit on a read token's pull, which clients would meet by slicing it. But they send the whole first, and a slice can show a push that the one before did not. Or readers could be paced by
the time that their rows take, but only while others wait: a cluster that only serves needs all of its time for them. Neither has been tried.

**Test.** `test_a_read_token_does_not_stop_training_with_pulls_of_rows[huge]`, marked as open. It depends on the machine's speed, and may pass.

**Later.** Mended by pacing: see [1058](1058-huge-pulls-are-spaced-out.md).
