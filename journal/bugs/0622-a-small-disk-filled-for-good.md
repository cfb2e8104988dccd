# 0622: A small disk filled for good with the default log

**How it showed.** On disks of 128 MiB with 20 MiB of rows, pushes stopped after about 120, and nothing could be deleted.

**Cause.** The log's files were scaled only if `--log-limit` was given. Two of 64 MiB took the room of the checkpoint that would have freed them.

**Fix.** A file is at most a thirty-second of its disk. [621](0621-log-for-an-absent-node.md) keeps the checkpoints' room free.

**Cost.** None.

**Test.** `test_a_small_disk_with_room_for_twice_the_rows_and_the_default_log_never_fills_for_good`.

**Attacked.** Pushes of one row each to disks of 48 MiB went on, also with one node down. Nothing was found.
