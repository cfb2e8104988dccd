# 3800: Tests that raced a log line or a leader

**Found by** the developer who looked for unreliable tests before CI met them.

**How it showed.** Only when provoked. Tests were run with nodes paused at random for up to 1.2 s, with pauses of 0.8 s between their own lines, with syncs that stall for 1.5 s, and with log lines that show 0.5 s late.

**Cause.** Since [3700](3700-an-unread-log-stopped-the-cluster.md), a node waits only 20 ms for its line of the log. Three tests read the log once, and two used a line to time a fault. One more sent raw requests to a node that led only until the preferred leader was back. Another gave 512 shards the default timeout to start, which a starved machine overran.

**Fix.** The three wait for their line. The restore's fault is set off by the request itself, and the load of `recover --from` is held up at its storage. `AtLeader` dials the new leader after a decline. The 512 shards get the usual patience, before the call that is measured. No bound or assertion has changed.

**Only made less likely.** Two tests are now `heavy`, and so run beside few others. On cores with about eight times too much work, the one of idle connections passed the guard of 300 s. In the one of a small log, each further stall of a follower costs copies, which it counts against the cluster.

**Wrong guesses.** Appends to a log file did not stall on the busy disk, so the logs stay there. `status` answered right after all nodes had started, even when they were paused for 4 s.
