# 5303: A restore took an old snapshot, or another cluster's

**How it showed.** The tester of backups restored a dropped table with `--table`, and got an old series' rows although four newer snapshots had it (W117). A folder that began as one snapshot hid the series in it (W116). Python did not say what it had chosen.

**Cause.** The choice looked at one snapshot of each series, filtered by table before it compared clusters, and preferred any manifest at the top. It also trusted the cluster's own newest snapshot, which after a disaster is of empty tables.

**Fix.** It walks all snapshots from the newest, and refuses where two could be meant. A schedule does not begin in a folder that is a snapshot. Python prints the choice.

**Test.** `tests/backups/test_series_choice.py`.
