# 0618: `resume` waited for all shards before it told a fenced client so

**How it showed.** A client had been told that it was fenced, and a shard went down. `resume` raised `ShardUnavailable`, after which a worker tries again.

**Cause.** It did not look at what the client knew.

**Fix.** It does, both before and after it waits for the pushes so far.

**Cost.** None.

**Test.** `test_resume_tells_a_fenced_client_so_at_once`.

**Attacked.** By reading, and by running its tests again. Nothing was found.
