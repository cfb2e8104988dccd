# 3724: A save during a replay had later rows

**Found by.** The tester of clients, after an earlier tester had found two other ways.

**How it showed.** `save` wrote a checkpoint whose rows were of later steps than its dense layers: without `resume`, before the first step, or when a dead writer had left later batches on some shards only.
After `client.restore`, it refused a save that was right.

**Cause.** It compared the loop's last batch with the answer of `resume`, which is the least position of all shards, and may be old or missing.

**Fix.** `save` asks the shards for the writer's greatest position. It compares that with the loop's last batch or, before the first, with the position in the checkpoint that `load` has read.
Snapshots held those positions already, so no format has changed.

**Tests.** `test_torch_replays.py`.

**Cost.** One more request to each shard in a writer's save. A restarted writer that has neither called `load` nor taken a step cannot save, since nothing tells the step of its dense layers.
