# 3400: A backlog of statuses took a small node to its memory limit

**Found by.** The tester of unreliable tests.

**How it showed.** A full node of 64 MiB with 400 shards reached its limit in 3 of 136 runs. Random pauses of up to 6 s took one to 85 MiB.

**Cause.** A sampling profile of the heap at its peak showed up to 17 MiB of notes. After a pause, the sockets hold seconds of statuses for every shard. The inbox charged them by their encoding, which is a tenth of their size. The driver answered up to 256 frames before it sent anything, and each replica held the same answer many times for the disk. The leads in [3222](../decisions/3222-a-ci-that-does-not-depend-on-luck.md), which were the entries of parcels, explained 2 MiB.

**Fix.** The inbox charges decoded notes. A batch ends after 1,024 notes. A replica holds no message twice in a row, and gives back the room of a burst. A parcel's entries keep to their replica's part of the node's queues.

**Test.** `test_full_cluster.py::test_the_least_node_finishes_large_deletions_and_trains_on_while_it_is_full` is unchanged. `a_message_is_held_once_however_often_it_is_repeated` covers the answers.

**Cost.** None was seen.
