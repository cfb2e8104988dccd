# 1440: A small node uses the system's allocator

**Problem.** On a busy machine, `test_pushes_are_refused_before_the_process_reaches_a_small_limit[64-256-2000-0.25]` failed: after the only table had been dropped, a new one was refused for memory.
With three copies of the test on two cores, 656121a failed 5 runs of 12. Those failed a step earlier, because the nodes were full before rows had a quarter of their room.

**Cause.** A build that counted live blocks showed 9 MiB in use in a process of 54 MiB. A node of 64 MiB is full at 56, so the emptied node hovered at that mark, and any burst of buffers took it over for a moment.
mimalloc has pages for each thread and size of block. With eight threads and 256 small tables that grow through every size, nearly all of those pages keep a few live blocks.
And the refusal of a table, which is final, rested on one sample of the process's size.

**Options.** Three nodes of 64 MiB, with 256 shards and eight threads, one run each. Figures are MiB.

| | after `init` | rows when full | after the drop |
|---|--:|--:|--:|
| mimalloc | 24-28 | 8 | 49-55 |
| without the threads' own caches | 23-25 | 8 | 53-54 |
| with `page_full_retain=0`, `generic_collect=100` or `page_reclaim_on_free=±1` | 21-28 | 8-9 | 48-58 |
| glibc | 13-14 | 30 | 50-55 |
| **glibc and `malloc_trim`** | 13-14 | 32, which is all | 20-21 |

**Choice.** A node with a limit under 1 GiB, which already does without huge pages, takes its blocks from the system's allocator. Larger nodes keep mimalloc, whose waste is small beside their slack.
Near its limit, any node has its allocator give back free memory again and again, for at most a fiftieth of the driver's time.

A full node now declines a new table as busy, so that the client asks again. It refuses only after two seconds without room and without a drop.
That also mends `drop_table` followed at once by `table`.

The same load then failed 0 runs of 12. What the system's allocator costs in speed was not measured.

**What it uncovered.** With 512 replicas in 64 MiB there was now room for a push, which took the node to 66 MiB. Each shard was given room for 20 rows, and took two whole chunks of 16. So the first eight chunks of a table now grow by steps.

**Guessed wrong.** That the log's cache or the threads' caches held the memory, and that an option of mimalloc would free it.

**Tests.** `test_a_small_node_gives_back_the_memory_of_a_dropped_table` and `a_table_is_refused_for_memory_only_if_the_lack_of_it_lasts`.
