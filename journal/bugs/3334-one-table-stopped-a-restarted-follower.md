# 3334: One table that could not be copied stopped a restarted follower

**Found by** the tester of backups.

**How it showed.** Both clusters got a table `scratch` of their own. The running follower of all tables complained and went on, but after a restart it exited.

**Cause.** An unfit table was excused at the start only by a record of that very table.

**Fix.** A follower of all tables excuses it if the destination knows the writer's name of an earlier such follower.
The first attempt went by any table's record. An existing test showed that a follower of all tables that is started by mistake then fences the right one.

**Test.** `test_a_table_that_cannot_be_copied_does_not_stop_a_restarted_follower`.
