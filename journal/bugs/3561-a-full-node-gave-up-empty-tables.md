# 3561: A full node gave up a restore's empty tables

**Found by** the second tester of the operator's tools.

**How it showed.** On a full cluster, `restore --drop-first` failed in parts, and freed the tables' former names.

**Cause.** A full node gives up a restore to make room, and did so before the drop, when that freed nothing.

**Fix.** It does so only once the staged tables take a 256th of its room.

**Tests.** `tests/test_drop_first_when_full.py`.
