# 0679: One burst of parts over 4 KiB can leave a small node behind for good

**How it showed.** The test of [502](0502-a-burst-of-three-thousand-workers.md) with 1,000 workers, 12 shards and parts of 6 KB: the backlog fell from 253 to 213 MB, and then grew to 397. With 200 shards and small parts on the same
node of 256 MiB, it shrank too slowly in one run, and grew in another.

**Cause.** Most likely the second of 502: a part that is larger than the least standing grant must be offered, which costs more CPU than the margin. With 200 shards that grant is an eighth of a very small room. Neither was profiled.

**Tried.** A least grant of one and a half parts, for parts under 64 KiB. The backlog then fell from 264 to 151 MB where it should have gone, and 200 shards were no better. It was left out, since it also lets
thousands of workers send larger parts unasked to a log that is full, and that was not measured.

**Test.** `test_a_node_gains_on_a_burst_of_larger_parts`, which is expected to fail.

**Since mended.** See [787](0787-a-burst-of-larger-parts.md).
