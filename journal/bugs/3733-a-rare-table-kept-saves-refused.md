# 3733: A rare table kept saves refused

**Found by.** The tester of the PyTorch fixes.

**How it showed.** A replay last pushed a rare feature's table in an earlier batch than the first run had. `save` was refused until that table's next push.

**Cause.** Once a table had had a push, only its own pushes told how far the loop was.

**Fix.** A table also follows those that shared its last block of `client.batch`. Following all tables would let one with its own numbering hide a replay.
So a table that was alone in its last block still waits for its next push.

**Tests.** `test_torch_replay_saves.py`.

**Cost.** None.
