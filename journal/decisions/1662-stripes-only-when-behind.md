# 1662: Stripes are visited only while a shard is behind

**Problem.** On a node of several threads, every push and pull was sorted into [stripes](0069-stripes.md), and woke further tasks. On Zen 5, three shards without stripes had
carried 10.7 million rows a second where three with them carried 8.6. But a shard that is hot or alone needs them.

**Choice.** Tables stay divided, since joining and dividing them would copy their rows. What changes is how a job goes through them. One thread takes all stripes at once, unsorted, in the same
blocks of lookups. A line gets a second thread only when 2.5 MiB of jobs wait and some thread has none. It then sorts its jobs until it is empty.
A fixed rule by the number of replicas on the node would not have served one hot shard among many.

`embedps bench --workload one-set --rows 8000000 --warmup 1s --seconds 2 --shards N`, in three rounds in turn on an idle Zen 3:

| shards | stripes are visited | million rows a second | p99 step wait, ms | p99 acknowledgement, ms |
|--:|---|---|---|---|
| 3 | whenever a thread is free | 6.96, 5.50, 7.33 | 15, 21, 14 | 65, 42, 31 |
| 3 | **from 2.5 MiB** | 6.96, 6.30, 7.44 | 16, 18, 16 | 55, 51, 28 |
| 3 | never | 6.62, 6.34, 7.07 | 14, 16, 13 | 140, 77, 127 |
| 1 | whenever a thread is free | 5.23, 5.78, 6.05 | 31, 28, 25 | 191, 170, 161 |
| 1 | from 1 MB | 5.38, 5.77, 6.17 | 29, 29, 30 | 200, 171, 166 |
| 1 | **from 2.5 MiB** | 5.81, 5.85, 6.03 | 27, 25, 24 | 170, 163, 164 |
| 1 | never | 4.07, 4.41, 4.02 | 29, 28, 23 | 229, 213, 261 |

The rule has about the best rate in both layouts, but **on this CPU its gain is within the noise.** With three shards a row cost 2,100 to 2,500 ns whatever we did, which suggests that memory is the limit.
It was not timed on an idle Zen 5.
