# 0253: A follower that caught up passed its log's limit

**How it showed.** In the runs of [250](../decisions/0250-a-minority-that-keeps-its-faults.md), a follower's disk was mended after a long fault, and its log grew to 2.7 times a small limit.

**Cause.** Whether the log is full was worked out once a tick. Between two, a follower took all that its leader could send.

**Fix.** Each tick also works out at which offset the log would be a quarter past its limit, and a follower drops appends from there on.

**What failed.** Dropping them at the limit itself cost a small log 12% of its pushes (`no_log_stays_full_for_a_follower_that_lags`).

**Test.** The story `a_follower_that_catches_up_keeps_its_log_within_the_limit`.

**Cost.** None.
