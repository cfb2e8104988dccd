# 0462: A copy that was once full never followed again

**How it showed.** The source shrank from 100,000 rows to 100, and the full copy deleted nothing.

**Cause.** A follower saves its records before any deletion, and a full node refuses them.

**Fix.** After such a refusal the follower lists the copy's IDs, and deletes those that the source lacks (`follow/room.rs`). No bookmark moves. These deletions have no saved claim, so every feed begins at a barrier, and a shard starts over whenever its history has changed. Letting a full node take `_follow` was rejected: any train token could then write past the memory limit.

**Cost.** A full copy is listed again and again, for at most half of the time unless a pass takes over a minute. Every `recover` of a source shard has it read anew, even if nothing was lost. If all disks of a source shard go back past such a deletion with no `recover`, the follower has no claim to show that with.

**Test.** `test_a_copy_that_was_once_full_becomes_equal_when_the_source_has_shrunk`, `test_a_running_follower_makes_room_in_a_full_copy_and_goes_on`, `test_rows_that_were_deleted_for_room_return_with_a_recover_of_the_source`, and the planted `bookmark-outlives-recover`.

**Attacked.** Run with a takeover by another source's follower, and with a rollback of the source. Both left the copy without rows for good. See [650](0650-deletions-for-room-outlived-their-reason.md), which replaces the rule about histories and closes the gap named under Cost.
