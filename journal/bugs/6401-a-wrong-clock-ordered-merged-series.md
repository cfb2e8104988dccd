# 6401: A wrong clock ordered the snapshots of merged series

**Found by** the tester of the fixes to backups and copies, and left open in [5431](5431-copied-snapshots-became-the-newest.md).

**How it showed.** A series had once been written with a clock that was an hour ahead. It was copied into a newer series, and a restore returned its older rows.
Retention likewise kept such a snapshot in place of a newer one, also if release 0.5.0 had taken it and it had no number.

**Cause.** Numbers order only the snapshots that one folder has seen. Between folders, and for snapshots without a number, only the clock was asked.

**Fix.** Since level 3 a manifest has each shard's lineage up to its cut, which proves that one cut came after another. A restore compares its choice with the older ones, and takes the latest cut.
Retention spares a snapshot while an older one holds one of the places. Cuts that have no order, as across a `recover`, still go by the numbers.

**Cost.** A restore from a series reads the manifests of all its snapshots, eight at a time. Retention read them already.
A marker that names each snapshot's predecessor would spare those reads, but would be a third order to keep, and 0.5.0 has written none.

**Test.** `test_a_series_whose_clock_was_ahead_stays_older_in_another_folder`.
