# 0109: The final timing

**Method.** Two idle virtual EPYCs of 32 cores, without AVX-512, each with one disk. Versions and peers took turns, on new data. [The log](0109-the-final-timing.txt) has every run, and
[118](0118-the-figures-of-0.2.0.md) the tables.

- The first ran c237413 with b37f62a, `baseline` (0dce483) and the peers: top rates, faults and small steps. The fixes after that commit are to elections, sessions, lagging followers, the division of tables and restores.
- The second ran cd09fa9 with b37f62a: steady loads. Then cores, one shard and overload, alone. An earlier run of much of that plan was lost with its machine, unread, and there was no machine time left for `baseline` in the repeat.
- ps-lite is 15b8adf, with a hash-table handler and its batches prepared. The prototype's loops had 256-bit vectors, and the table gives its variant with `splice=0`.

## What the round bought, on one machine

Less than it set out to. The top rate is b37f62a's, and a row at a steady load costs 7% less in memory and 1% less on disk, which is within the spread. A small step costs 5% less.
What did change is how it behaves near the limit. At 0.64 million rows a second on disk, b37f62a's steps waited for 0.9 s or more, and ours for 9 ms. A slowed node held our steps for 25 ms at most, where the first round's code [had stalled them for over a second](2580-the-figures-of-0.1.0.md#the-last-code-of-that-round).
The larger gain is [between machines](0116-the-third-series.md).

## What we guessed wrong

- **That the disk keeps up once the logs have grown** ([100](../decisions/0100-new-blocks.md)). After 90 s of training it was still saturated for over 30 s of each run, and all three missed. The earlier good runs had a machine without slow spells.
  So this code has no measured capacity on disk: it lies below 0.64 million, and there was no machine time left for lower loads.
- **That the top rate on disk says much about the code.** In 5 s after the preload it says whether the disk has a slow spell: both we and `baseline` range over a factor of three or more.
  But `baseline` was ahead in two rounds of three. Its logs are shorter, so it may write fewer new blocks. That was not tested.

## Two runs that missed

- **A node that was cut off, in memory:** after it returned, steps waited up to 461 ms, and the run carried 8% fewer rows. In that round the top rates in memory were also the lowest of three, so the machine may have been slow.
  Twenty more runs of cd09fa9, on a machine that was not idle, waited 16 to 39 ms. The cause is not known.
- **A slowed node on disk,** in a rehearsal at 9a108be: one acknowledgement took 1,514 ms, in one run of nine, while no step waited over 13 ms. The ten runs of the series took at most 768 ms.
