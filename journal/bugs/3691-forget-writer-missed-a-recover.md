# 3691: `forget_writer` missed a `recover` that another call had heard of

**Found by** the tester of the last fixes.

**How it showed.** A shard was recovered during the call, while another thread listed the writers. The name's next job skipped three batches there.

**Cause.** The client's count of recoveries was read only after the shards had forgotten the name.

**Fix.** It is read before, once a look has counted the earlier recoveries.

**Cost.** One more round to every shard.

**Test.** `test_a_forgotten_names_next_job_skips_no_batch`. With the fix, its fault falls one round earlier in the call.
