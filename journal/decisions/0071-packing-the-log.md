# 0071: The log packs floats, in place of copying them

**Problem.** The disk limits the default configuration, and a row cost about 1,045 bytes of it: 800 in three logs, and the
rest in checkpoints. The log's thread read each payload twice, for its checksum and to copy it into an aligned buffer.

**Built three ways** (9da879d has a switch for them).

- *Copy*, as before.
- *In place:* `O_DIRECT` from the buffer that received the entry. That needs no aligned buffer: zeros before the body put it
  at the same offset within a block as it has in memory, and only its two ends are copied.
- *Pack:* the one copy drops four bits of each float's exponent, the checksum reads the result while it is in the cache, and the
  disk takes it from there. A block of 64 floats whose exponents span more than 16 stays as it is, and grows by a byte.

`log_speed 350000 6` on recycled files, and then `embedps bench --rows 2000000 --workers 6 --seconds 5`, before
[turns](0056-link.md). Three runs each, in shuffled order, on an idle virtual EPYC:

| | MB of payload a second | CPU-seconds a GB | the job's server ns a row |
|---|---|---|---|
| copy | 1,707, 1,649, 1,519 | 0.28, 0.25, 0.29 | 2,223, 2,279, 2,404 |
| in place | 1,512, 1,544, 1,388 | 0.23, 0.23, 0.25 | 2,140, 2,200, 2,341 |
| pack (**kept**) | 1,776, 1,982, 1,871 | 0.24, 0.22, 0.25 | 2,039, 2,213, 2,471 |

**Choice: pack.** It costs no more CPU than writing in place, and float32 gradients take 12% less of the disk. The first pass over a
cold payload is what costs, whatever it does. Packing helps any floats of similar size, and not only the benchmark's: its test uses
bell-shaped values with a scale for each row. It gains nothing on int8, or on gradients with scattered exact zeros. Checkpoints are not packed,
because each row's ID lies among its floats and would spoil every block.

**Lost.**

| idea | measured |
|---|---|
| a pool of receiving buffers, the one freed last first (9da879d) | unpaced in memory, 1,007, 1,192 and 1,222 ns a row, against 929, 1,186 and 1,466 without. The allocator reuses buffers already: at 400,000 rows a second, four nodes together had about 350 small page faults a second |
| prefetching 4 KB ahead while packing | 2,237 and 2,495 samples of a profile, against 1,926 and 2,511, on a busy machine |

**Not built.**

- *Packing the next batch while the last is being written.* All the CPU of the log's thread is 0.24 s a GB, the kernel's share included, and the
  standard job gives a node 0.13 GB a second. Its batches are a turn apart, so there is nothing to overlap. It could matter only to a node that logs over 1 GB a second.
- *Sending by reference.* `vmsplice` saved a fifth in the prototype, on loopback. But the kernel then reads the buffer until the
  other side has it, so a reused buffer is a wrong answer, and nothing acknowledges a pull's answer. TLS undoes it, and we had no
  measurement between separate machines to show it harmless.
- *Another congestion control.* Sockets have used cubic in place of BBR since [034](../measurements/0034-thirty-four-machines.md).

**Guessed wrong.** The first job with packing showed the same 973 bytes a row as without. The counter added up what the node *asked*
to write. It now counts what the store writes, padding included, so older figures are somewhat too low. And reading back seemed five times
slower, which was the system's allocator in the example, and not the node's.
