# 5130: A failure to delete an old checkpoint left the job with a stale record

**Found by** the tester of the PyTorch connector, by reading.

**How it showed.** The job's next save would have deleted a finished checkpoint.

**Cause.** The record was written, the deletion raised, and the job kept its old copy.

**Fix.** A failed deletion is a warning, and the next save tries it again.

**Tests.** `test_a_failure_to_delete_costs_no_checkpoint`.
