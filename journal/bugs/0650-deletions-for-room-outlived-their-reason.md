# 0650: Rows that were deleted for room stayed away, though the source had them

**How it showed.** A standby's follower took over a full copy, and deleted the rows that the standby lacked. The first source's follower came back, called itself level, and never sent those rows. The same followed a rollback of the source that nobody could show.

**Cause.** A full node saves no record, so the old bookmarks stayed good after deletions of which they knew nothing ([462](0462-a-full-copy-never-followed-again.md)).

**Fix.** Each table has one more row in `_follow`, its seal, and no bookmark counts without it. The follower deletes the seal, which a full node allows, before its first deletion for room. That also covers `recover`, so the rule that a shard starts over with each new history is gone.

**Cost.** After deletions for room the whole table is read anew. So is a copy of an earlier release, once; the upgrade's restart of the source has that effect anyway.

**Test.** `test_rows_that_were_deleted_for_room_return_with_the_follower_of_their_source`, `test_rows_that_were_deleted_for_room_return_with_a_rollback_that_nobody_shows`, and the planted `bookmark-outlives-recover`. Two tests of `test_follow.py` took the shard of the only row in `_follow`. They now take the only shard of its two rows.

**Attacked.** By reading only: a crash after each write of seal and records, a takeover, and a `recover` at either end. It held. The two changed tests are as strict: they still fail unless all rows of `_follow` lie on one shard.
