# 3305: A shard forgot its leaders too soon

**Found by** the tester of known limits. A replica that alone held lost pushes gave them up in silence, once the others had had 1,024 leaders since.

**Cause.** A shard's lineage kept the last 1,024 reigns, and an older claim cannot be judged. A flapping link gets there within an hour.

**Fix.** From level 2 on it keeps 2^20, which is twelve days of one election a second. That only moves the bound, so the story of the bug stays, with a bound of eight.
No bounded state can judge every claim, since the reigns are random. To halt on every claim that is too old would halt sound shards for any node that was long away.

**Cost.** 24 bytes for each leader that a shard has had, in memory and in each checkpoint. They count against the memory limit.

**Test.** `from_level_2_on_a_shard_remembers_a_century_of_hourly_elections`.
