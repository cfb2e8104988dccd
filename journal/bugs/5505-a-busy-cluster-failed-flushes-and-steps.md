# 5505: A busy cluster failed `flush`, `close`, `load`, restores and steps

**Found by** the reviewer of the design (H105, H106).

**How it showed.** Among 1,100 workers on narrow links, `close` gave up the last pushes of 536 to 976. A lone `load` of 70 MB raised after 30 s while its rows were being saved. With `prefetch`, `optimizer.step()` raised while its last push waited for its turn.

**Cause.** Only pulls and `push` knew how to outwait a default timeout. `settle`, `await_saved` and Python's waits for its own threads had plain deadlines. A pull that met a restore after waiting in line had no time left, since its timeout was counted down.

**Fix.** [One rule for waiting](../decisions/5510-one-rule-for-waiting.md).

**Tests.** `crates/client/src/core/tests/progress.rs`, and `tests/overload/test_busy_shards.py`.
