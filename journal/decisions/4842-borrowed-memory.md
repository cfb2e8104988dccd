# 4842: A node borrows the memory of a new disk's node

## The problem

The nodes of one `serve` divide its memory equally. After a second `--data` was added, the first node held two thirds of the whole in half of it, and its shards refused new IDs until replicas had moved. With large shards that takes minutes.

## Options

| option | why not |
|---|---|
| Unequal shares at the start | The catalog would move nothing to the new node, and each later change would need a restart. |
| Pool the memory for good | One node could grow into the share of another that is down. A full cluster's snapshot might no longer fit back in. |
| Let a node that starts above its limit grow by a fixed amount | Each restart of a full machine would add that much again. |
| **A loan that ends** | Chosen. |

Each node writes what it uses into a file in memory that the command's nodes share. One that starts near or above its share may grow by its part of what is free among them all.
It still tells the catalog its share, so replicas leave. The loan shrinks by what it frees, and ends for good below 90% of its share. While any node borrows, all go by the kernel's measure of their sum as well.

## Wrong guesses

- **That what is free could be measured anew at each tick.** A replica that moves counts on both nodes, so at 86% fill nothing seems free. So a loan is never taken back before its node has freed it.
- **That the loan would stand before replicas moved.** At two thirds full that held. At 86%, the catalog began two copies 0.3 s after the start, while the first node had loaded 51 of its 111 MiB. Its loan stuck at 32 MiB, where it needed 47.
  Until a node has loaded, the others now count as they started.

## Taking a disk out

While its node is there, the others have only their shares, so on a small cluster the drain may not fit. The command must then be restarted without the folder first, which leaves those shards a replica short until they are rebuilt.
To hand a draining node's share over bit by bit would need limits that change while a node runs.
