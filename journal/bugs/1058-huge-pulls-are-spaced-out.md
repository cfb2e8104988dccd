# 1058: A read token's huge pulls slowed training

**How it showed.** See [869](0869-open-huge-pulls-of-readers.md). Steps of a worker in 4 s, beside eight connections that are kept full of pulls, on a busy machine. Alone it made 267.

| each pull | before | now |
|---|---|---|
| a million IDs, 4 floats a row | 24 | 214 |
| 8,000 IDs, 1,024 floats | 93 | 253 |
| 70,000 IDs, 4 floats, which is just under the bound | 181 | 180 |

**Cause.** Places bound how many such pulls are in a shard's line, but the next came as soon as one had left. So every request of a worker waited for some.

**Fix.** A read token's pull is counted by its IDs and the bytes of its rows. Those that count for over 5 ms get a quarter of the time, together, while the node has taken a push in the last 2 s (`node/huge_pulls.rs`).
They wait before they get a place. A pause after the job would have missed the pulls that are first held for entries.

**Cost.** Beside training, a reader's pull of 2 million rows of 64 floats took 3 to 6 s, and 1.5 s before. That holds for a copy too while it is written to. Waiting pulls keep their part of the readers' quota,
so a flood of them holds up other readers' requests of over 16 KiB for longer. A step can still wait for one huge pull. No message has changed.

**Test.** `a_flood_of_huge_pulls_leaves_most_steps_alone_and_is_free_without_them`, `a_pull_is_huge_by_its_ids_or_by_its_rows`, `test_a_read_tokens_huge_pulls_are_spaced_out_between_pushes`.

**Attacked.** The case "huge" of `test_a_read_token_does_not_stop_training_with_pulls_of_rows` had been taken out, since it often passed with the bug. But it passes with the fix, and the new tests do not run a worker beside a flood.
So it is back, unchanged and without its marker. In 12 runs the worker kept 60% of its steps or more, and about 11% in four without the fix. The test of spacing failed in all four runs without the fix.

Real clients pulled rows of 64 floats for 15 s beside a light worker, once for each line, on a busy machine. No pull timed out, and other clients' small and middling pulls were no slower. But the cost to huge pulls is greater than is said above:

| nodes, shards | readers, and IDs in each pull | median time before | now |
|---|---|---|---|
| 3, 6 | 1 with 400,000 | 0.13 s | 0.27 s |
| 3, 6 | 8 with 200,000 | 0.22 s | 0.65 s |
| 3, 24 | 32 with 400,000 | 1.7 s | 9.4 s |
| 1, 1 | 8 with 200,000 | 0.34 s | 3.9 s |
| 1, 1 | 40 with 100,000 | 1.7 s | 9.0 s |

Hedges count too. In the last two lines each pull was sent twice, as one is that is too large for the node and is then cut up. A client's small pulls wait behind its huge ones, in the last line for up to 4.5 s instead of 0.3 s.
There its `pull_available` left the shard out in 7 of 15 calls, as it does with any node that takes over 2 s. Enough readers would reach their timeouts. None of this was changed, and [the limits](../../docs/limits.md) now say it.
