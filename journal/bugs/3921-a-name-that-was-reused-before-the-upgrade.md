# 3921: `recover --from` missed a writer's name that was reused before `upgrade finalize`

**Found by** the tester of upgrades.

**How it showed.** At level 1, a writer pushed ten batches, a snapshot was taken, the name was forgotten, and a new job pushed twenty under it.
After `finalize`, a shard was loaded from that snapshot. `resume` gave 10, so the shard lacked the new job's first ten batches for good.

**Cause.** Level 1 records neither births nor tombstones, and their absence was read as "never forgotten".

**Fix.** Level 1 does keep the index of the last forgetting of any name, and of each name's last taking. The entry that raises the level gives each writer
the lesser of the two as its birth, which is the latest that its name can have been forgotten.

**Test.** `test_a_name_that_was_reused_before_the_upgrade_is_blocked_after_recover_from_a_snapshot` in `tests/test_old_releases.py`.

**Cost.** If any name was forgotten at level 1, a snapshot from that time can block writers that were never forgotten.
It does not help before `finalize`, or if every shard is lost, since nothing is then left that knows.
