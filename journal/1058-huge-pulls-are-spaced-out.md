# 1058: A read token's huge pulls slowed training

**How it showed.** See [869](869-open-huge-pulls-of-readers.md). Steps of a worker in 4 s, beside eight connections that are kept full of pulls, on a busy machine. Alone it made 267.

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

**A test was replaced.** The case "huge" of `test_a_read_token_does_not_stop_training_with_pulls_of_rows` compared two speeds, and often passed with the bug. The first row above is its load, and meets its tenth.
The first new test counts the steps that wait, on a clock of its own, and allows a third. The last shows that a real node applies the rule, and cannot fail by being slow.
