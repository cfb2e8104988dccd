# 6353: A worker's later version took its pushes past the name fence

**Found by** the tester of the fixes to backups and copies ([5436](5436-gaps-in-the-name-fence.md)).

**How it showed.** A table was renamed, its worker called `set_lr`, and another table took the old name. The worker's next pushes were saved in the renamed table.

**Cause.** A push names one version, which must be high enough for the sender's own changes, and low enough to show that it opened the table before the rename.

**Fix.** A client whose map shows that a pushed table has another name by now sets the version's top bit. The fence records when a name was last taken, and refuses such a push unless its sender knew of that.
A second field in the push would be more exact, but it would need a new layout in every relay. Only tables with a fence can cause the bit, so no node of level 3 sees it.

**Tests.** `test_no_push_is_saved_once_the_name_has_gone_though_the_worker_has_seen_the_rename`, and a unit test in `fence.rs`.

**Cost.** One more lookup for each table of a push. If a table has two former names, a worker with either loses the pushes that are under way when one is taken, with an error.

**Left.** The answer to a creation raises the client's version before its map follows. A rename, the taking of the name and a push would all have to fall within that round trip.
