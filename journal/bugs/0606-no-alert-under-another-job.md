# 0606: No alert fired for a node whose scrape job had another name

**How it showed.** Under `promtool`, with the job `kubernetes-pods` and one pod's `up` at 0, nothing fired.

**Cause.** The alerts picked their targets by a name that starts with `embedps`.

**Fix.** They also pick those that have exported `embedps_ready` within a day.

**Cost.** None.

**Test.** `test_an_alert_fires_for_a_node_that_is_down_whatever_its_job_is_called`.

**Attacked.** By reading, and by running its tests again. Nothing was found.
