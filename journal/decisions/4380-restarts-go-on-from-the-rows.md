# 4380: A restart goes on from the rows, and a long replay raises

**Problem.** The example for `torchrun` loaded the dense layers from a checkpoint, kept the live rows, and replayed the stream from the checkpoint's step.
The shards skipped those batches, so every count was right, and all our tests looked only at counts. But the rows had seen the batches' labels.
A rare ID's row all but holds its label, and the dense layers learned to read it. A trial as a user found it: after a replay of 199 steps, log loss on the next ten batches
was 0.956, against 0.472 without a crash. A coin scores 0.693. It took about 100 steps to heal.

**Damage by length.** This is the model of `tests/pytorch/test_torch_restarts.py`, saved at step 100 and killed at step 300, with one run each. Its loss on ten new batches was 0.492 before the crash.

| batches replayed | 0 | 8 | 16 | 32 | 64 | 100 | 200 |
|---|---|---|---|---|---|---|---|
| the last ones before the crash | 0.492 | 0.494 | 0.494 | 0.497 | 0.526 | 0.583 | 0.648 |
| the first ones after the checkpoint | | | | 0.505 | | | |

**Options.**

| option | verdict |
|---|---|
| Go on from the rows' position | Chosen for the example. The dense layers miss 200 steps, which cost nothing here. |
| Take the rows back too | As good, and it stays as `--roll-back`. It stops every other worker, so it is no default. |
| Refuse every replay | A crash leaves one shard up to `max_unacknowledged` steps behind, and DDP's ranks must start together. |
| Skip the dense step in a replay | It would change the user's optimizer in silence. |
| Raise if the number is far below the position | It would raise at the first batch, but numbers may be offsets that rise by thousands. |
| Raise at the 33rd replayed batch | Chosen. Up to there the loss rose by 1 to 3%, and no checkpoint can be saved during a replay. |

A batch counts as replayed if any shard had it when the client last read the positions, so the rule holds without a call of `resume`.
It also holds after `recover --from` has loaded one shard, since the other shards' rows have seen the labels. `client.batch(n, replay=True)` asks for such a replay.

**Not covered.** A client without a writer's name has no positions. Pushes by hand are not counted, since the client cannot tell whether dense layers train beside them.
