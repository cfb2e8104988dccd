# 0070: Less memory: float16 weights, and small tables

## Float16

**Problem.** The model of [the largest design](../../docs/sizing.md) takes 19 TB in three replicas, and 256 of a row's 290 bytes are weights.

| form | why, or why not |
|---|---|
| bfloat16, int8 | in an earlier trial both kept the AUC, but lost a hot row's accuracy |
| float16, rounded to the nearest | a step under 1/2,000 of the weight is lost every time, and late in training most are |
| **float16, rounded at random** | right on average. The same trial kept both the AUC and the hot row. It was not repeated with this code |

- The random bits are a hash of the entry's index, the row's ID and the column. A generator with a state would have to be copied
  and checkpointed, and would depend on the order in which stripes are visited.
- The conversions are integer arithmetic and one addition, which the compiler vectorizes. No CPU's own instruction rounds at random.
  Tests go through all 63,488 values and all ties, and compare with NumPy.
- An initial value is rounded too, or a row would change when a gradient of zero creates it.
- An export's checksum covers the table's definition, so a new field would have made every older export look damaged. Float32 is
  left out of the checksum.

A row of 64 with row-wise Adagrad takes 128 bytes and 20 to 40 of index. A test holds it to 175, and float32 to 300, through a
doubling of the index.

## Small tables

**Problem.** Beyond 64 KiB, a table's weights and its index each had a mapping of 34 MiB, which advice on huge pages split in up to
three. So 300 tables on 128 shards passed Linux's 65,530 mappings, and where huge pages are `always` each took 2 MiB uncounted.

| option | why, or why not |
|---|---|
| a pool of pages of our own | the allocator is one already |
| one vector that doubles up to 4 MiB | wastes up to half, and leaves freed blocks of every size |
| **chunks of 32 to 64 KiB on the heap up to 4 MiB, then mappings that are advised as a whole** | the kernel merges like neighbours. Crossing over copies 4 MiB once |

Sizes are rounded as the allocator rounds them, and a mapping is counted in whole huge pages, so the account holds under any setting.
The test needs no such setting: it counts the huge pages of which the process has touched any part.

1,000 tables of 290 rows a shard, on 128 shards and three nodes, left a node with 188 mappings. It held 13.7 GiB, of which
`status` counted 12.7; the rest is buffers and the allocator's own. A table just over a chunk's end wastes up to 64 KiB, so those rows
took 370 bytes each.
