# 1752: Large servers

**Problem.** A node started at most eight threads. One task both read and wrote a peer's entries, over one TCP flow, and between machines four flows had carried twice what one did.

**Changes.** A node starts a thread for each core, if it has 32 MiB of slack for each. A peer's entries are written by a task of their own. From eight threads on they are spread over four connections,
256 KiB at a time. Spreading bytes, and not frames, keeps their order, on which the numbering of batches relies. That was run only on loopback, where it can gain nothing.
`init` gives each thread about one replica. The rows wake the driver for an applied entry only if others wait for it; waking it from the rows had been 5% of a profile. None of these was timed by itself.

**Result.** The aim for `one-set` was twice 656121a's one shard. It is 1.25 times. These are million rows a second on a quiet Zen 3, in turn, with 4 million rows:

| | | p99 wait, ms |
|---|---|---|
| 656121a, one shard | 5.44, 5.82, 5.11 | 25, 25, 31 |
| now, three shards | 6.88, 6.82, 6.78 | 15, 16, 16 |
| the same with int8 | 12.7, 11.6, 11.7 | 9, 10, 10 |

656121a with three shards carried 7.4 in one run on 12 million rows, so the gain is the shards', and not these changes'. On Zen 3 the limit seems to be memory bandwidth:
three fifths of the workers' samples are in the row loops and the kernel's copies, and 112 workers or six shards carry no more. No quiet Zen 5 was measured.

**Several nodes on a machine** got no command. Earlier runs had sixteen nodes of one core behind four of four, and nothing here shows one node's threads to be the limit.
