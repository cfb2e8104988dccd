# 0816: New rows were promised memory that the process had already taken

**How it showed.** A node of 64 MiB with 512 replicas took one push of 30 MiB of new rows, and grew to between 70 and 82 MiB. Nodes of 128 and 256 MiB with 1,024 and 2,048 replicas reached 135 and 257.

**Cause.** Shares and promises ([440](0440-new-rows-were-counted-too-late.md)) went by the count of rows alone, as if buffers and replicas took at most three quarters of the rest. The kernel's measure refused pushes only once the process was full.

**Fix.** What is free for pushes is the lesser of the two (`Memory::free_bytes`). What cuts hold counts as free, since they give way. The same pushes now end at 59, 111 and 223 MiB.

**Cost.** A large push of new rows is refused sooner on a node whose buffers and replicas take over half of their part of the limit.

**Test.** `test_new_rows_are_not_given_the_memory_that_the_replicas_themselves_have_taken`, `pushes_are_given_no_more_than_the_process_has_left`. Planted: `room-by-the-count-alone`.

**Attacked.** By running: three workers pushed 4 MB each to rows that exist, on nodes of 64 MiB, amid snapshots and restores. With four shards, over 80% full, none of 330 was refused. With 200 shards most were refused, with this fix and without it:
the whole process was full. Since [896](0896-large-buffers-that-nobody-summed.md) it was 4 of 50. The four files of tests about memory passed three times on a busy machine, and the planted bug is caught.
