# 5304: What killed runs left stopped all later backups

**How it showed.** The tester of backups killed two runs on a disk with little room (H127). Every later run failed for space.

**Cause.** Retention ran only after a success. A run that was killed between its manifest and its retention had the same effect.

**Fix.** Retention also runs after a failure, and the run tries again if that has freed anything. An overlapping run that lives shows so by a pulse.

**Test.** `test_what_a_killed_run_has_left_makes_room_for_the_next`.
