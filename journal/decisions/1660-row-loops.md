# 1660: Row loops, and why the prototype's update takes 50 ns

**Problem.** A row's gather and three updates were 520 of the servers' 1,180 ns. A prototype's update took 50 ns and our best 90,
and nobody knew why. [068](../measurements/0068-the-cost-of-a-row.md) and [097](../measurements/0097-what-a-row-costs.md) had put it all down to misses.

## Where the prototype's lead comes from

Its ideas were switched off one by one. These are ns for one update, in five rounds in turn, on four cores of a busy Zen 5.

| | each round | median |
|---|---|--:|
| all of them, but for sending by reference | 44, 50, 52, 49, 50 | 50 |
| without row numbers that travel with the IDs | 62, 61, 62, 64, 62 | 62 |
| and with our slots and records | 56, 64, 66, 73, 74 | 66 |
| and with gradients that wait in a log until they are committed | 83, 74, 88, 89, 76 | 83 |
| only that last change | 56, 66, 75, 76, 64 | 66 |

**So under our conditions the prototype takes 83 ns.** Of its lead, 16 ns are gradients that are still in the cache, since a follower applies them on
receipt and reuses the buffer. We cannot, because an entry may yet be overwritten. Another 12 are row numbers, which are alike on its replicas and not on ours.
The layout gives 4. Only the remaining 7 or more were ours to take.

## What was built

A loop in one process took the old and the new code in turn: six shards of a million rows, skewed batches of 1,338 IDs, and pushes that had left the cache.
Each figure is the median of 1,500 batches, in ns a row for a gather and an update. The machine was the same busy one, so compare only within a line.

| | before | after |
|---|---|---|
| safe code, with a loop for each optimizer ([patch](../patches/1660-loops-without-pointers.patch), on aae71a64) | 64, 93 | 63, 85 |
| pointers in place of numbers, and strips of eight rows: first attempt | 62, 92 | 56, 95 |
| the same once the compiler vectorized it, with AVX2 | 63, 87 | 57, 68 |
| **with AVX-512 (kept, b4b416e4)** | 63, 87 | 54, 65 |
| bfloat16 | 68, 95 | 54, 77 |
| int8 | 82, 99 | 62, 84; with AVX2 75, 76 |
| float16 storage | 71, 119 | 55, 88 |
| Adam | 71, 307 | 62, 197; with AVX2 65, 298 |
| 2,000 rows | 38, 62 | 28, 38 |

- **A block keeps pointers** to its slots and records, in one `unsafe` module. It alone makes a gather a tenth cheaper.
- **A rule has three parts:** advance the row's state, work out its step, and take it. Each runs over eight rows before the next, so the square roots and divisions are one vector.
  With clipping or decay the step depends on the weights, and an ID may repeat, so those tables go row by row.
- **Unpacking is a loop of its own.** So the compiled loops add up over wires and optimizers, and do not multiply.
- **AVX-512** is used only where the CPU also has VBMI2, which leaves out those that lower their clock for it. It pays for Adam and for packing int8.
- **Packing int8** narrows with saturation. With the wider vectors, the client's call takes 16 ns for 64 values in place of 24, and for bfloat16 10 in place of 13. A plain copy takes 6.
- Leaving out the second prefetch of records, and the loop that loads each slot, gained 2 ns on large tables and lost up to 15 on small ones. Both stay.

`table/src/replay.rs` replays one log through all 360 combinations, with each instruction set, and requires the bits that 656121a gave.

**Guessed wrong.** That misses were nearly all of it: a table of 2,000 rows cost two thirds of what a large one did. And that the compiler would do the obvious. In the first attempt it left a closure
as a call, lost the row's length, and did the last 16 floats one by one. It also kept the sum of 16 lanes as a loop with bounds checks. Read the assembly after changing these loops.
