# 5310: A backup during `--drop-first` took the place of the snapshot that was needed

**How it showed.** The tester of the operator's tools let a schedule run after `restore --drop-first` had dropped a table. The round succeeded without the table. It deleted the snapshot that was being loaded, or became the one that the second try chose, which then left the table dropped and rolled another back.

**Cause.** A cut listed only the visible tables, so one that awaits its restore counted as dropped.

**Fix.** `absent.rs` has one rule for a table that goes before the cut or after it. The snapshot fails, unless the restore is one team's, and then it says what it lacks. Having the restore pass over such snapshots would keep the backups going, but a vacancy that is months old would then take every table back by months.

**Test.** `tests/backups/test_drop_first.py`.
