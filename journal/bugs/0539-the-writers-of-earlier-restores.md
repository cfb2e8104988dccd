# 0539: The writers of earlier restores piled up until one was refused

**How it showed.** With 86,000 long names that earlier restores had brought, the next was refused for want of room for writers.

**Cause.** Such names stayed for good, even when a later restore had replaced their tables.

**Fix.** They go with their tables now: see [538](0538-a-failed-restore-left-its-writers.md).

**Cost.** `writers()` no longer lists a restored name that was never taken, once its tables are gone.

**Test.** `test_a_restore_is_not_refused_for_the_writers_of_earlier_ones`, `test_the_writers_of_a_restore_go_when_another_replaces_their_tables`.

**What is left.** Writers that are held, or have positions in tables that stay, cannot be dropped, and a shard still takes 64 MiB of them. One cluster makes at most 16, so that takes the tables of four full ones side by side.
A shard's state goes to a copy in one message, and to a checkpoint in one record, so some bound must stay until both are cut into pieces. That was not tried, and a higher bound would only move the refusal.
Since [815](0815-writers-without-room-refused-a-restore.md), the bound stops writers and no longer refuses a restore.

**Attacked.** By reading and by running its tests. Nothing was found.
