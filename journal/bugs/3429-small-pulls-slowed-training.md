# 3429: A read token's small pulls slowed training tenfold

**Found by** the review of known limits.

**How it showed.** A hundred readers pulled 58 wide rows each, which had to be drawn. Every step of a worker waited behind dozens of those pulls.

**Cause.** Only pulls above a size were spaced out, and size does not tell the cost.

**Fix.** The jobs of read tokens are timed. While the node takes pushes, they get half of each shard's time and half of the threads'. A lower size bound would only have moved the flood below it.

**Test.** `tests/test_reader_floods.py::test_a_flood_of_small_pulls_leaves_half_of_the_shard_to_training`. The node used 0.50 of a core in one run.

**Cost.** Readers that saturate a shard during training get half as much. They wait for 10 ms or more at a time.
