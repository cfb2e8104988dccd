# 2302: Freezing level 1

**Problem.** Postcard has no field tags, so swapping two numbers in a struct compiles, passes every test, and corrupts a cluster of two releases.
So does another rounding in an optimizer. [Levels](1812-levels.md) help only if such a change is noticed.

| way to pin the messages | verdict |
|---|---|
| A sample of each variant, written in Rust | There are several hundred variants, and nothing would notice a forgotten one. |
| A traced schema | It pins no bytes, so a change of the codec would pass. Types that check themselves as they decode need samples anyway. |
| Bytes that must decode and encode again | Two swapped numbers survive that. |
| **Forged samples, with their fields' names** | Chosen. The fuzzers' forger makes any type through serde, and reports each enum that it meets. |

Only the last was built. A search keeps the shortest sample for each variant, and for each field empty and full. A variant that no level has fails the test.
The search never found ranges that tile the hashes, even in 1.5 million tries, so that one sample is written out.

Effects are pinned by two logs: one for the rows of 35 kinds of table, and one for a shard's state.

**What it found.** The forger could make no tuple struct, and claimed to be a text format. So the fuzzers had never forged a piece from nothing,
nor a table's definition in its binary form.

**Not pinned:** the catalog's rules for editing the map, and when each message is sent. Only a run of two builds shows those.
