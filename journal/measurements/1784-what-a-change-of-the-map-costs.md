# 1784: What a change of the map costs

**Problem.** Each change made every node write its whole map, which is 1.4 MB at 1,536 nodes and 8,192 shards. And 300 tables took 88 s to create on a busy machine.

**Choices.**

- A node logs the deltas since the map that it last wrote. It writes a whole one after a start, or when it was sent one, and each file of the log still begins with one.
- After 16 changes in quick succession, an idle shard's leader gathers further ones until the catalog has been still for a moment. Any request to it ends the wait.
- An entry that adds tables did not wait for its turn. That was taken back after the runs below. It gained at most 7 ms of 50 for a table,
  and it shifts the start of every story, five of which then failed. Why they depend on that timing was not studied.

**Observed,** creating 300 tables one after the other on six nodes with 512 shards. These are single runs on a busy machine, so only the bytes are to be trusted.

| | written by all nodes | servers' CPU | time |
|---|--:|--:|--:|
| before | 563 MB | 131 s | 21.5 s |
| deltas, and gathering for 50 ms | 297 MB | 138 s | 23.1 s |
| all three, gathering for 120 ms | 117 MB | 63 s | 16.8 s |
| 656121a, in a better optimized build | 556 MB | 80 s | 18.4 s |

**Wrong guess.** That the time followed the work. With six shards a table takes 43 ms too. The client first asks for the latest map, which waits for the next freshness round, and then
for the entry. So a wait of 50 ms gathered nothing. Leaving that question out might halve the time, but the client needs its answer to refuse the name of a renamed table.
