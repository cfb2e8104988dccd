# 1012: The simulator took a record in doubt for a stray replica

**How it showed.** In a story. A node is away while it and a second voter are replaced, and returns without a usable checkpoint. The run ends in "a stray replica stays".

**Cause.** The simulator wanted every record of a non-member gone. This one [stays on purpose](0722-an-unreadable-former-replica.md), since it may be all that is left of former members' pushes.
It is no fault of the server: the record takes no part in its group, `status` is clean, and a copy takes its place if the node is needed.

**Fix.** In disk mode the simulator lets a shard's record stay if no replica runs, it cannot be loaded, and most of its voters are no members any more. Any other is still a stray.

**Cost.** None.

**Test.** `a_record_in_doubt_stays_and_harms_nobody`.

**Attacked.** By reading. The exception is narrower than the server's own rule (`GivenUp::is_in_doubt`), and a replica that runs or could be loaded is still a stray. A record with wrong bytes also ends once the node has logged its bound since.
