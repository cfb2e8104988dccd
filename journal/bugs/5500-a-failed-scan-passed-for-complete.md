# 5500: A scan that had raised then passed for complete

**Found by** the tester of backups and the tester of plain use (W115, O111).

**How it showed.** A scan raised during an outage, or at Ctrl-C. The loop tried again, as the manual advises for `ShardUnavailable`, and the scan ended normally after 88,000 of 400,000 rows. The first error named no shard.

**Cause.** The scan was a generator, and any exception finishes a generator. The shard's number was only in the text of the error.

**Fix.** `_readings.stay_failed` chains the generator to an iterator that raises unless the generator has run to its end. The later error is a plain `Error`, so a loop that retries on `ShardUnavailable` stops.
An iterator class in Python would not do: Ctrl-C can arrive at the start of `__next__`, outside any `try`, and `read_all` then drops the batches that it has. For the same reason a scan cannot go on after an interrupt.
The error `Unserved` now carries the shard. A scan's other failures, such as a refusal, are no longer called `ShardUnavailable`.

**Elsewhere.** `embedps.torch.prefetch` was such a generator too, so a retried epoch ended early. `Pages::next` forgot a shard's place when it failed, though no caller went on. Handles keep their outcome, `changes` keeps no state, and `TrainPipeline` keeps its batches.

**Tests.** The last two of `tests/backups/test_scan.py`, and `test_a_prefetch_that_has_raised_does_not_pass_for_a_whole_epoch`.
