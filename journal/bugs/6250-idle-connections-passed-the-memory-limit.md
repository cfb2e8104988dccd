# 6250: Idle connections took a small node past its memory limit (H111)

**Found by** the tester of limits.

**How it showed.** A node of 128 MiB, filled to 80% of its room, took 159 MiB among 3,000 idle workers. One of 256 MiB took only 244,000 of its 400,000 rows among 4,200.
In a control group of 128 MiB, the kernel killed the node at the 1,628th worker.

**Cause.** A connection took 42 KiB, and those with the cluster's secret had no bound but the descriptors. The read buffer, which we had suspected, was only 16 KiB of that.
A count of the live blocks by size showed one of 22 KiB for each connection, which was its task. An `async fn` holds a future that it is given twice, as an argument and where it is polled,
and the read of a request was nested in five such functions. Under TLS there was also a buffer of 32 KiB.

**Fix.**

- A reader that waits with an empty buffer hands it to its thread. Under TLS, the node uses the same shared read-ahead as a worker.
- The read of a large request is boxed, and the task pins its work before it passes that on.
- The secret gets one connection for each 32 KiB of the slack. Further callers share the overflow, which memory now bounds too, so commands still get in.
- The node adds 2 KiB for each client's socket to what it holds. The control group was charged 1.5 KiB.

| One node, 80% full, in a control group of its limit | KiB for each connection | Result |
|---|--:|---|
| 128 MiB and 3,000 workers, before | 42.5 | killed |
| without idle buffers | 25.3 | killed at 2,680 |
| and with the smaller task and the bound | 9.6 | 75 MiB, and new rows are saved |
| the same under TLS | 17.4 | 93 MiB, and new rows are saved |
| 64 MiB and 3,000 workers | | 39 MiB, and new rows are saved |
| 256 MiB and 4,200 workers | 9.5 | 144 MiB, and new rows are saved |

These are single runs of the checked build. The sizes are anonymous memory.

Three nodes of 256 MiB, each capped at that and holding 370,000 rows, were also overloaded by 3,000 workers of `embedps bench`. Before, the kernel killed all three. Now they peaked at 162 MiB, no push failed, and the promises held.

**Test.** `tests/capacity/test_idle_connections.py`, and `a_reader_that_waits_holds_a_buffer_only_for_bytes_that_have_arrived`.

**Cost.** A request that does not fit in the buffer takes one more allocation. Workers beyond a node's places must connect again and again: that begins at 2,048 on a node of 128 MiB, and at 16,384 on one of 1 GiB.

**Still open (K54).** Unread bytes in the kernel's sockets are bounded for each connection, and not charged to the limit. The machine had control groups of version 1, which count those apart from the cap. In the overloaded run, a node's sockets held at most 16 MiB.
