# 5405: A follower dropped the copy of a table that nobody had dropped

**Found by** the testers of backups (L119) and of defaults (H123), and the review of known issues (K63).

**How it showed.** The last copy went after the source's disks were rolled back, and a serving copy went five seconds after a rename. But a copy from before `finalize` never went.

**Cause.** A missing name counted as a drop, unless the catalog's history had changed.

**Fix.** The follower notes the source table's ID and origin, and drops the copy only if the catalog has that ID's tombstone and no table with that origin. `has_dropped` would not do, since a rolled-back catalog passes the ID again. A team's map now keeps the tables' tombstones, which are mere numbers, because a rename out of its prefix looks like a drop. A copy that stays has an infinite lag. The follower's record vouches for an early copy.

**Tests.** `test_a_copy_outlives_a_rename_of_its_source_and_shows_as_behind`, `test_a_copy_stays_if_its_sources_disks_go_back_unnoticed` and `test_a_copy_from_before_finalize_goes_with_its_source`.
