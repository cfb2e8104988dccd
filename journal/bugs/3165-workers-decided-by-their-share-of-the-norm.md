# 3165: Workers decided by their share of the norm

**Found by.** The tester of the PyTorch layer.

**How it showed.** Under DDP, `if norm < limit: step()` pushed a spike, and the dense replicas parted.

**Cause.** Outside `clip_grad_norm_` a norm was of one worker's rows, and only a later scaling was refused.

**Fix.** Such a read raises, and names `clip_grad_norm_(parameters, math.inf)`. A custom optimizer may read, but raises if it skips after taking a norm. A collective at the read was rejected, since a rank that logs alone would hang. So was a refusal at the step, since the rank that skips never gets there.

**Cost.** A loop that logs each parameter's norm under DDP must leave out `stand_in`.

**Test.** `test_no_worker_decides_by_its_share_of_the_gradient`.
