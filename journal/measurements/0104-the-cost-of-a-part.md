# 0104: What a small part costs

**Problem.** `small-steps` was to cost 40% of b37f62a's server CPU for a row, and [cost 112%](0078-what-the-redesign-measured.md).

**Where it goes.** These are shares of all server CPU, from `perf` with frame pointers and without LTO, on a loaded machine.
A step is 8 pull parts and 8 push parts of 11 rows, each with a second section for the oracle.

| | share |
|---|--:|
| the kernel: sending 13.5, receiving 5.7, `epoll` 1.7, the rest 2.8 | 24% |
| finding, reading and updating rows, and cutting them for checkpoints | 21% |
| the replica's and the link's logic; raft-rs itself is 0.7 | 16% |
| the log's thread, and 1.4 for the checkpoints' | 13% |
| tokio's tasks, channels and semaphores, the driver and the connections | 11% |
| allocation | 6% |
| encoding and decoding | 4% |
| handing row jobs out and back | 2% |
| the watch 1.6, the clock 0.6, screening 0.5, the claims' MACs 0.3 | 3% |

The kernel, the rows and the log are 58%, and the target allowed 36% of this total. So no change to the protocol's logic alone could have met it.
The hottest single lines are first touches: of a row, a payload's header, a fresh allocation. That suggests where the gain of turns goes. A push
now waits some 45 ms, and is out of the cache at each of its stations. The machine has no counters of misses, so this is not proven.

**Method.** Whole runs differed by a third and more. So each idea got a switch, which all nodes threw together, at random, every 100 ms of one run of
about 50 s. The figure is the rise in CPU for a pull part with the idea off. Its standard error is 1 to 2 points, so these chose between ideas, and are no claims.

| idea | off costs | |
|---|---|---|
| a block of 32 IDs for a small section; clearing those of 256 wrote 16 KiB | -0.4, 4.6, 2.3, 7.9% | kept, 7d1a841 |
| up to 32 small pushes in one step of the row line, with one message for their results | 0.1, 4.9, 2.9% | kept, 9754395 |
| no advance of the replica for a pull or its rows | -0.6, 2.5, 4.2% | kept, 148ebc1 |
| each thread keeps the blocks of up to 512 bytes that it freed last | -1.8, 5.5% | kept, 6b13510 |
| and those of up to 16 KiB | 4.6, -0.7, 5.6% | kept, 9433082 |
| all but the last together, with the next two | 13.7, 20.7% | |
| prefetching the rows and headers of a whole run of pushes | -1.7, 0.1, -2.7% | 9754395, removed in 7d54bab |
| no allocation for a small section's positions | -1.7% | 1eaf90a, removed likewise |
| the log encodes an entry's fields in place | 0.6% | not committed |
| an entry node screens no push | 0.7% | not committed |
| the watch times one request in 16 | -1.0, -0.6, 0.4% | not committed |
| no relay among few sets, in two pairs of whole runs | the relay costs servers 0 and 3%, and saves workers 6 and 10% | not committed |

The second and third runs of the row line's step also had the prefetch off. With no watch at all, a part cost 4.6% less, but neither its stopwatches nor its hot IDs showed alone.

**Measured** afterwards on a quiet machine, three runs each in turn, unpaced, with 2 million rows. `3c9d83c` holds other work too.

| | b37f62a | 3c9d83c |
|---|---|---|
| small steps: server ns a row | 4,196 / 4,095 / 4,096 | 3,748 / 3,722 / 3,721 |
| million rows a second | 0.80 / 0.81 / 0.82 | 0.91 / 0.91 / 0.91 |
| p99 acknowledgement, ms | 26 / 26 / 26 | 43 / 37 / 39 |
| the standard job on disk: server ns a row | 1,393 / 1,606 / 1,758 | 1,461 / 1,540 / 1,321 |
| million rows a second | 2.77 / 2.39 / 2.20 | 2.64 / 2.52 / 2.87 |

That is 91% of the old cost, where the target was 40%.

**Not tried.** One log entry for all of a turn's pushes to a shard, and one message for all of a node's parts. The work for each entry
is about a tenth of the profile, and an index for each push is what claims, stamps and bookmarks rest on. A node's parts already share one packet.

**Guessed wrong.** That MACs, names and raft-rs would matter, and that overlapping the misses of many pushes would pay as it does within one.
