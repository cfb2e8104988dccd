# 5302: After the clock was set back, retention deleted the newest snapshots

**How it showed.** The tester of backups took two snapshots with a clock that was ahead (L116). Once time had passed their names, `--keep 3` deleted two of the newest three.

**Cause.** There were three orders. Retention went by the names, chains by the notes of overtaken snapshots, and a restore by the notes of only one series.

**Fix.** All go by one counter for the folder. The age metric also read 0 while the clock was behind. It now takes the greater age by the wall clock and the monotonic one, and is infinite for a snapshot from the future.

**Test.** `tests/backups/test_series_and_clocks.py`.
