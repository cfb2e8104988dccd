# 0998: In memory mode a record without any push stayed for good

**How it showed.** Seed 438 of the simulator with `--writers` ended in "a stray replica stays".

**Cause.** A node returned with an old disk, which had the record of a replica but not its checkpoint. All its fellow voters had been replaced, so [722](0722-an-unreadable-former-replica.md) kept the record for the pushes that it might have. In memory mode a record has none.

**Fix.** In memory mode a record is in doubt only while the disk fails to read the replica, which may then come back.

**Cost.** None.

**Test.** `the_record_of_a_former_member_stays_only_if_it_can_have_pushes`, and that seed.

**Attacked.** By reading. The older test has the same members, and now runs on disk, since in memory mode it would pass anyway. It is as strict. A record in memory mode does have entries after an orderly stop, but
they are of use only with their checkpoint, and a failed read of that still keeps the record.
