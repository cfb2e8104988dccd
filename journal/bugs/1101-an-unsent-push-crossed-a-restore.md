# 1101: A push from before a restore landed in the restored table

**How it showed.** A worker's push was still in the background while another client restored the table. The worker opened the table again, as it must, and the push then moved the restored rows.

**Cause.** The thread that sends looked at the `Table` object only when it sent, and opening a table renews all its objects. Since such a push waits out an outage, that could be long afterwards.

**Fix.** A push keeps its tables as they were when it was accepted. So it fails with `TableRestored`, which the next call raises.

**Cost.** None.

**Test.** `test_a_push_that_is_unsent_at_a_restore_misses_the_restored_table`. Planted: `unsent-push-is-renewed`.

**Attacked.** By running, with slow pushes in the background, with and without `attach`: the worker's own `restore` (also from another thread, within `prefetch`, and between a lookup and its pass), `load`, `set_lr`,
opening the table again, and a writer's replay after its own restore or another's. The rows were always right. One stale error was found: see [1155](1155-a-resume-after-a-restore-left-a-failure.md).
