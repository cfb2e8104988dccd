# 1171: Waits at the gate outlasted their connections, and large deletions stood still

**How it showed.** In an attack on [1170](1170-large-deletions-on-a-full-node.md). Three full nodes of 64 MiB got one deletion of 5 MB from each worker, each for a shard of its own. Each case was run once.

| Shards | Workers | Before 1170 | With it |
|---|---|---|---|
| 128 | 6 | all done in 6 s, 71 MiB | none done in 70 s, 66 MiB |
| 256 | 3 | all done in 4 s, 69 MiB | one done in 70 s, 67 MiB |
| 400 | 1 | done in 3 s, 64 MiB | done in 16 s, 61 MiB |

**Cause,** by reading, and by the peers' sockets, which stood with closed windows. A message without room was read only after 8 s at the front of its line. The kernel ends a peer's connection that stands still for 5 s.
So the message was cut off before its turn, and its next try stood behind others that were cut off too. The limit was passed all the same.

**Fix.** The gate is as it was before 1170: a message waits for one second. The other three parts of 1170 stay.
Shorter steps would not do, since the waits of all peers in the line add up. Lifting the kernel's deadline, as clients do, would change how nodes find dead connections, and could not be tested in the time left.

**Cost.** [1043](1043-large-deletions-on-a-full-small-node.md) is open again for nodes that have room for two parts.

**Test.** `without_room_peers_are_read_before_the_kernel_ends_their_connections`. The first case above passed ten times of ten, in 19 to 25 s with the start and the filling. With 1170 a second run of it took 94 s.

**Attacked.** By reading only. But for a comment and the new test, the gate is as it was before 1170, and the marked test of 1043 is unchanged.
