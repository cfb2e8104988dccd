# 0425: A mark that was copied with its disk vouched for that disk

**How it showed.** In `one-copied-mark` one node went back to a copy of its disk and of its mark. With a former member it made a majority, which gave old rows, lost pushes and halted the shard.

**Cause.** The mark's checksum covered the boot and the disk, and so was as good in any file.

**Fix.** It also covers the file's device, inode and time of birth. That alone would leave `cp saved /dev/shm/the.mark`, which keeps all three. So every change makes a new file, exchanges it
with the old one, and empties that, in case a hard link keeps it. An exchange cannot bring back a mark that a failed sync has removed. If no file can be made, the present one is written.

A mark of 0.2.0 is bound to no file. It counts, or an upgrade would be a reboot of all nodes at once, and the first start replaces it. It does not count if it was last written before it was born, as after `cp -a`.

**Cost.** Five more system calls on tmpfs for each sync of the log. Whoever moves marks to another file system has rebooted the node. A plain copy of a mark of 0.2.0 still counts, until the machine reboots.

**Test.** `a_copy_of_a_mark_proves_nothing_however_it_is_put_back`, `a_mark_of_the_last_release_counts_unless_its_times_show_a_copy`, `test_a_mark_that_was_copied_with_its_disk_proves_nothing`.
Tests that used a copy to stand for a restored memory, or for a mark left behind, now put the same bytes back into the same file. Their assertions are as they were.

**Attacked.** By reading only, besides its tests: a crash at each step of the exchange, a draft that is left or that another user has made, a failed sync meanwhile, the supplied files for containers and systemd, and a clock that steps back. No honest restart loses its mark. The changed tests put the same bytes into the same file, and are as strict.

## Open: a machine that is restored with its memory

1. A, B and C hold push 1. B and C stop. A dies. B and C start again.
2. A, B and C hold push 1. C stops, and B's machine is saved. A and B acknowledge push 2. A dies. B's machine is restored, and C starts again.

Every bit of B and C is the same in both, and A says nothing. In the first they must serve, since a majority is enough. In the second that is wrong. Only something outside the machine could tell.
The case `save_with_memory` of `test_b_and_c_give_no_old_rows_when_b_goes_back_with_its_mark` is expected to fail.
