# 5431: Older snapshots that were copied into a series became its newest

**Found by** the tester of the fixes to backups and copies.

**How it showed.** A schedule had gone on in a new folder, and the old series was copied there. A restore returned old rows, and the next run deleted the two newest snapshots. An archive from release 0.5.0 did the same.

**Cause.** The numbers of [5300](../decisions/5300-one-order-and-one-owner-of-deletions.md) began at 1 in each folder, and a marked snapshot without one was taken to be from after a rollback.

**Fix.** A number is at least the clock's milliseconds before the cut, and still above all others. A snapshot without one is placed by its name, and after those that 0.5.0 has noted as overtaken.
Two folders therefore merge by the clock, which was a known issue until [6401](6401-a-wrong-clock-ordered-merged-series.md). The cuts' log indexes could decide that case, but every manifest would have to be read.

**Test.** `test_older_snapshots_that_are_copied_in_stay_older`, and those in `crates/export/src/series/order.rs`.
