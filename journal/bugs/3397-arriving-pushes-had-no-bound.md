# 3397: Pushes that were still arriving had no bound

**Found by.** The tester of stress.

**How it showed.** 200 workers each pushed 4 MB over a full link, and took nodes of 256 MiB to 302. The case later passed by luck: nothing had changed.

**Cause.** Requests with the cluster's secret took no room while they arrived, so each connection could hold a half-read push.

**Fix.** They take room as those with a token do, from a quota of their own. The exception is deleted.

**Test.** `test_arriving_pushes.py`.

**Cost.** On a full link, such a push may be sent twice. Requests of up to 16 KiB still wait for nothing.
