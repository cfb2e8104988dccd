# 4092: A clone or restore that got its room while it waited lost all positions

**Found by** the tester of the core.

**How it showed.** A table was dropped 3 to 6 s after a clone or restore had begun in a full cluster. The call succeeded, but every writer was blocked in the new table.

**Cause.** The room was checked with the positions, and then without them, on a later survey. If only the second check passed, they were taken not to fit.

**Fix.** The second check judges both needs on one survey. To repeat the first would have left the same race if the room went again.

**Cost.** Where the positions really do not fit, the call waits 3 s longer.

**Test.** `room_that_is_made_meanwhile_counts_for_the_positions_too` in `crates/admin/src/room.rs`.
