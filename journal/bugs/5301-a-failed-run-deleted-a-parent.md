# 5301: A run that failed at its end deleted a snapshot that others needed

**How it showed.** The tester of backups paused part 0 of a schedule after its manifest (L115). Its successor built on that snapshot. The old process woke, failed, and deleted it, which left nothing to restore.

**Cause.** `Series::lead` deleted its own folder after any error, without looking at needs. Retention also ignored restores, so it could delete what `restore --drop-first` was reading.

**Fix.** Only retention deletes a finished snapshot, and it gives way to needs and to a reader's hold. See [5300](../decisions/5300-one-order-and-one-owner-of-deletions.md).

**Test.** `tests/backups/test_series_deletions.py`, and `crates/model/src/retention.rs`.
