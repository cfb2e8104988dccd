# 4590: One price for a replica, and a split that is played through first

## The problem

A stress test of splits found four outages, each from a check that priced a shard in its own way.

| Case | What happened | What the check left out |
|---|---|---|
| 8 to 48 shards on three nodes of 256 MiB, with 2 MiB of admission counts in each replica | It stood at 42 for good, with the nodes 88% full | It compared with all free memory, while placement fills to 90% and needs room for a child beside its parent |
| 700 to 1,400 shards on 64 MiB | From about 850 on, every new row was refused, with 2 MiB of rows | The replica itself. `init --shards 4096` took 126 MiB on that node |
| 4 to 32 shards, with 100 writers of 200 tables | Every new writer's name was refused | Each child inherits all writers, while its room for them shrinks |
| `restore --drop-first` after that split | Every writer was blocked, or the restore failed and advised `--drop-first` | The checkpoints' heads, and the positions that a drop frees |

## What was built

`Price` in `crates/protocol/src/price.rs` is the one price: tables with their counts and rows, writers and sessions with the head of a checkpoint, and the fixed cost.

- **A node counts the fixed cost** of the replicas that its slack does not cover. So reservations, imports, restores and placement all see it, with no rule of their own.
- **A split is played through** to its last child, by the function that places real children, with memory, disks and the room for writers (`placement/forecast.rs`). The refusal says about how many shards fit.
- **The nodes announce what the map does not know:** the larger tables' rows, the size of the state, and the room that writers and connected clients need. That field is of level 3.
  The catalog's leader hears its own node without the codec, and every shard has all writers, so level 2 needs no second mechanism. A leader without a shard's replica prices by the map alone there.
- **A running split is priced again** before every child, or above 256 shards every few seconds and at each change of the tables. If the rest does not fit, it pauses, and stops once no memory is being freed.
- **The catalog checks a team's restore** before it puts the tables in place.

## Options

| Option | Why not |
|---|---|
| Reserve the split's memory when it is accepted | The nodes would refuse new rows for the sake of a split. Training comes first |
| Let an outgrown split wait until nodes are added | That is the hang which was reported. Running the command again goes on from where it stopped |
| Let the writers keep their room across a split | The room of all replicas together would pass the node's memory |
| Compare sums, without playing through | It misses unequal nodes, zones, and the moment when parent and child both hold the rows |
| A request by which commands ask the nodes for a verdict | Restores must work at level 2, so the present way would have stayed beside it. Commands ask each node what it uses, and add the same `Price` |
| Go by the kernel's measure of each node | Buffers make it jump under load, and a refusal is final |

## Wrong guesses

- **That a replica takes 44 KiB,** from the 24 KiB of an idle one. A split to the edge of that price left no room for rows. One node's resident memory was 10, 28 and 44 MiB with 10, 350 and 700 shards once each had taken a push.
  That is 50 KiB each with the table, and the gauge adds 16. The price is now 64 KiB.
- **That a parent frees what its child takes.** With that price, three of four splits that were accepted at the edge stopped half way, with no growth: rows of 1 float at 11 of 25 shards, of 16 floats at 6 of 13, and of 64 at 9 of 13.
  A parent's index merges segments only when they are a quarter full, and the next forecast then took that unused room for rows, which children would get. The price now has it, and the leanest shard tells rows from unused room.
  A split is also accepted at 90% and goes on to 93%, so that no small error stops it.
- **That a checkpoint's head is at most half its state.** It was an eighth with many writers. But with the simulator's tiny shards, the node that `status` asked for was then too small for the repairs. A small head is priced like its state.
- **That the restore lacked only the freed positions.** It also decided on the drop and on the positions in two surveys. If the first just passed and the second just failed, it kept the old tables and gave up the writers.

## Still open

A restore prices rows by their least and greatest size, which its own rules need, and gives `Price` the sum. Repairs and drains do not ask whether writers keep their room, since a lost replica matters more.

## The edge is still too close

A node of 64 MiB accepts a split from 620 to 670 shards. In two runs of nine, it then refused the first push to a new table; in the one whose log we have, its gauge had found the process at its limit.
Just before that push, eight runs held 33 to 36 MiB, and the failing one no more than the others. So a peak during the push is the likely cause, but that is unproved.
Raising the fixed price would also refuse an `init` with 700 shards on that node, which has to work. The case is an expected failure, with its limits unchanged.
