# 0736: A test read a node's memory a tick too early

**How it showed.** `test_a_restore_that_has_stopped_gives_its_memory_to_pushes[40]` failed in CI before it came to its subject. The node reported 73.4 MiB of rows, and the test wanted over 75.

**Cause.** A node measures its rows once a tick, and the test asked once, as soon as the restore had sent its last row. In 2 of 16 further runs that first answer was short too, and a second later it was 78.8 MiB in all of them.

**Fix.** The test waits for that measurement. The restore hangs meanwhile, so no row is added. Its limit, its load and all later checks are as they were.

**Cost.** None.

**Attacked,** by reading and by running it. It is as strict: the bound is the same, and the wait is before the test's subject, which is what the pushes get afterwards. The restore is still killed at once, and its lease of an hour cannot end meanwhile. A node that never held 75 MiB still fails it.
