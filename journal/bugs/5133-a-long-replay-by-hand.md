# 5133: A long replay by hand damaged the dense layers in silence

**Found by** the review of known issues (K16).

**How it showed.** A loop that numbers its own pushes could replay any number of batches on rows that had seen their labels.

**Cause.** Only PyTorch's pushes were counted, since the client could not tell whether dense layers train beside the others.

**Fix.** A replayed push counts if the client has pulled rows since the last one. A backfill pulls nothing, and replays freely as before. So does a loop that goes on from what `resume` returned, as it must after `recover`. A client without a writer has no positions, so it is still not covered.

**Tests.** `test_a_long_replay_by_hand_raises_if_it_reads_the_rows`.
