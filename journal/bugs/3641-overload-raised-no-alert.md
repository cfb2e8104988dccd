# 3641: Overload raised no alert

**Found by** the tester of the operator's tools. With slow checkpoints, eight workers ran at 13% of their pace for eight minutes, and `EmbedpsOverloaded` stayed silent.

**Cause.** The rule counted requests that were declined as busy. But a push that has to wait stands in its leader's line, and is declined only if that overflows.

**Fix.** `embedps_overloaded_seconds_total` counts the time in which any push or offer has been waiting for over 0.25 s at one of the node's leaders, whatever the cause. The alert also fires when that is a quarter of the time, for five minutes.

**Cost.** One pass over the replicas in each tick. Pushes that are still in the network are not seen.

**Tests.** `test_overload_alert.py`, and a story in `deploy/prometheus/alerts_test.yml`.
