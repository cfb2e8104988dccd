# 5506: A push outwaited the timeout that its caller gave

**Found by** the promise check (K38), and by the tester of the known issues (H107).

**How it showed.** With two followers' disks hung, `push(timeout=1)` raised after 20 s among 500 clients, and after 60 s among 1,500. Release 0.4.0 raised after 1 s.

**Cause.** `push` waited four turns longer at any leader that answered probes, whether or not the caller had chosen the timeout, and whether or not the leader committed anything.

**Fix.** [One rule for waiting](../decisions/5510-one-rule-for-waiting.md). The promise check no longer excuses `crowd-overloaded`.

**Tests.** `only_a_default_timeout_outlasts_a_line_that_moves_however_many_clients_there_are`, and `tests/overload/test_busy_shards.py`.
