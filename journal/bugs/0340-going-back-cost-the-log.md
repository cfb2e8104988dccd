# 0340: Going back to 0.2.0 cost every node its log

**How it showed.** A cluster of 0.2.0 was upgraded, trained, and started with 0.2.0 again. Each node called its log damaged, set it aside, and advised deleting it.
The new program then found no replica either, and `status` advised `recover`, which would have lost every push since the last checkpoints.

**Cause.** The log has new kinds of entry ([160](0160-a-shard-knows-its-map.md)), but the folder still named the format of 0.2.0.

**Fix.** The format is 6. A folder of format 5 is read as before, and its `identity` is replaced, with the same disk ID, before the log is opened. So 0.2.0 refuses the folder, and changes nothing.

**Test.** `a_folder_of_the_last_release_loads_and_is_closed_to_that_release`. The two programs were also run in turn on real folders, with both durabilities.

**Cost.** The format's number has changed. One start of the new program closes a folder to 0.2.0, even if it wrote nothing new.

**Attacked.** On folders that 0.2.0 had written, with both durabilities, the first start was killed at the write, the sync and the rename of the new identity, got an error from each,
and met a read-only and a full disk. Every push was there afterwards. A failed sync removes the mark, as any does. One more cost: on a disk with no free block, where 0.2.0 started, the first start waits for room.
