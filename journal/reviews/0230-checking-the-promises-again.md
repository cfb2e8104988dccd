# 0230: Checking the promises with the faults behind the known bugs

The first check of [the promises](../../tests/promises/PROMISES.md) had 83 scenarios, and missed most of the bugs that were found by reading.
So it has 46 more, written from the documents and from how those bugs showed, without reading the source. No older scenario was changed.

## What the checker has learned

- **`recover` may lose only what its plan printed, and only what no surviving disk had to hold.** The scenario notes the shards of which the plan
  warns, and the time. The oracle excuses the loss of those pushes alone, and requires the warning `PushesLost` for them. Reads of such a shard
  during that time are judged only for being whole.
- **After `recover`, pushes may wait for a majority.** `second-fault*` destroy a minority as soon as every shard has acknowledged one.
- **`switches.c`** is loaded into a node, and makes its syncs slow or hung, one read fail, or its present connections carry nothing.

## The runs

On 0.2.0, 31 of the 46 break a promise. Each ran once or a few times, with seeds from 100 to 700. The last column is from programs with a part of the fixes,
up to 400cea5, and gives each scenario's last run.

| scenarios | on 0.2.0 | since |
|---|---|---|
| `second-fault`, `-five`, `-memory`, `-catalog` | acknowledged pushes or a table lost | hold |
| `recover-chosen-destroyed`, `-memory`, `recover-late-answer-forced` | whole shards lost | hold |
| `recover-doubled` | neither run ends | holds |
| `recover-doubled-forced` | pushes lost | **nothing lost, but both runs fail and a shard halts,** 4 of 4 |
| `memory-moves-crash`, `-single`, `damaged-checkpoint`, `old-replica`, `catalog-rolled-back`, `-busy` | rows or a table lost | hold |
| `read-errors`, `-single`, `expiry-full-disks` | acknowledged pushes lost | hold |
| `threads-flush` | `flush` hides a refusal | holds |
| `snapshot-parts`, `snapshot-late-part`, `snapshot-killed-writer` | a snapshot that succeeded cannot be restored | hold |
| `slow-syncs`, `two-bad-of-five`, `large-packets-lost`, `no-room-for-checkpoints` | no push for 40 s | hold |
| `hung-disk`, `stuck-nodes` | no push for 40 s | **the same** |
| `growth`, `growth-int8` | far past the memory limit | **the same** |
| `follow-lag` | the lag is understated | **the same** |

These held on both, so they have not yet shown that they can fail: `recover-interrupted*`, `recover-chosen-crashes`, `recover-amid-moves*`, `recover-late-answer`,
`recover-behind`, `map-lost`, `stuck-workers`, `follow-*-goes-back`, `float16`, `refused-batches`, `writers-names` and `memory-moves-crash-control`.

## What was guessed wrong

- Dropping a connection's packets does not make it stuck: it was replaced within 6 s. The other kernel must go on confirming what it gets.
- A log goes on for a while on a full disk, in the room that it has reserved. `expiry-full-disks` waits until that is used up.
- `read-errors` at first demanded service without a further start, though the disks of all replicas had given errors. No promise says so. It now allows one
  more start, and still breaks on 0.2.0. Without that start, an operator who runs `recover` at once loses pushes even with the fixes.
  That is [mended](../bugs/0300-a-read-error-that-had-passed.md), and the further start is no longer allowed.
- `snapshot-killed-writer` at first demanded that the writer resume in the new cluster. It now also accepts an error from `resume`, if every saved batch is there.
  A second reader narrowed that to the error that names `forget_writer`, since a missing table or a shard that is down would have passed too.
