# 2102: Cuts and installs wait for many rows at once

**Problem.** A row cost about 200 ns to cut and as much to install, where an update costs 90. Every checkpoint, copy and restart pays that.

`cargo run --release -p embedps-table --example piece_cost` gave these, in nanoseconds a row at the first quartile, in three rounds on a busy virtual EPYC.

| | cut | install |
|---|---|---|
| with a sort by leading bits in place of comparisons, whose own gain was not timed | 226, 201, 208 | 268, 237, 221 |
| prefetches in blocks of 64, and segments that end before a row must move (**kept**) | 118, 109, 89 | 177, 171, 141 |
| also zeroing each new segment, to bring it into the cache | 99, 95, 94 | 146, 144, 144, against 153, 140, 152 beside it |

A cut spent 95% of its copying loop in the prefetch itself. One request between two copies cannot overlap the walks of the page tables, and a loop of nothing but requests can. That is the cut's whole gain in the second line.

Rows that come in order were each moved once or twice by splits, which was a fifth of an install's profile and is now a twentieth. The first rule ended a segment as soon as it was half full. Near that threshold a copy's index took a quarter
more than its source's, which a test showed. It now needs nine sixteenths.

A large piece also starts on a block's boundary, in memory and in the file, so the checkpoint's thread no longer copies it.
