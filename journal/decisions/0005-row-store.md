# 0005: The row store

## The problem

A shard holds up to 39 million rows. A row of 64 floats with row-wise Adagrad may take 300 bytes, of which the
weights are 256. Growth must not pause the shard. A copy must be able to take any range of rows from any replica,
in time proportional to that range, while pushes arrive. And a simulated run makes thousands of tiny tables.

## Options

Only the last was built. The figures for the others are calculated.

| index | why not |
|---|---|
| one hash table that doubles | moves every slot at once, and holds both tables meanwhile; has no order to copy by |
| a B-tree | several dependent cache misses a lookup, which are hard to prefetch |
| extendible hashing | its directory is sized by the narrowest segment: about 800 IDs chosen to share a hash prefix would need 2^32 entries or more |
| **segments by hash range, in a list, under a directory sized by their number** | |

## The choice

- A segment is 1,024 slots of 16 bytes: ID, row number, Adagrad state. With the state in the slot, a row costs two
  dependent cache misses and its weights fill exactly four cache lines. A segment splits when 13/16 full.
- The leading bits of the hash pick the segment and the trailing bits the slot. A copy inserts in hash order, so
  with the leading bits for both, its rows would pile up in one run of slots.
- Weights lie in the order of creation, in mapped chunks with huge pages, or on the heap while under 64 KB.
- Ranges are cut by counting rows in hash order, so they depend on the contents and never on the layout.
- Stamps never fall along a copy, so the rows that should take an entry are a prefix of the order. One cursor says
  which, and a finished copy pays one comparison for each section of a push.
- Normal values come from Box-Muller with our own short series for `ln`, `sin` and `cos`, which are vectorized and
  give the same bits everywhere. Sums use 16 fixed lanes. Tests pin the bits of both.

## Measured

`cargo run --release --example row_cost`: 2 million rows of 64 floats, uniformly random IDs in batches of 4,096, one
core of a shared Xeon VM that was busy with other work (load average 2 to 13). The range is of five runs.

| | ns a row | a bare C loop on 4 million rows, run in between |
|---|---|---|
| gather | 78-103 | 64-88 |
| update | 89-118 | 67-81 |
| gather of a row never pushed (normal) | 164-176 | |
| first push of a row | 395-946 | |
| cut | 82-112 | |
| cut and install | 524-890 | |
| digest | 165-228 | |

Runs at other sizes, from 1.6 to 4.2 million rows, were as slow as 147 ns for a gather and 174 ns for an update. The
noise is too large to say how much of that is due to fuller segments.

Resident bytes a row: 279 at 1.6 million rows, 293 at 1.8 million (just after most segments have split), 290 at 2
million, 288 at 4.2 million. A table of 30 rows of 8 floats takes under 4 KB.

## What was not expected

Creating a row costs several times as much as updating one, and varies twofold between runs. Up to half of a run's CPU
time was in the kernel, presumably for fresh pages. At the slower rate, copying 39 million rows takes 35 s of one
core, so this is the first place to look if a rebuild is too slow.
