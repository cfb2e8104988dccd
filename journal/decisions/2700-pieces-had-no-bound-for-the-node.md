# 2700: Pieces had no bound for the node

**Problem.** In CI, a node with 400 replicas and a limit of 64 MiB peaked at 67. Its log showed many copies at once.

| what we tried, on a busy machine | highest peak in each run, MiB |
|---|---|
| The test as it is, 8 runs | 60 to 61 |
| One node paused during the overload, 8 runs | 58 to 61 |
| All three disks slow, 4 runs | 59 to 62 |
| One disk's syncs slowed by 0.1, 0.5, 2 and 8 s | 61, 65, 67, 77 |

Our first guesses were the gate for large messages and the relay's kept payloads. A sampling heap profile showed neither. The slow node fell behind the logs, and then copied hundreds of
shards at once. Each replica could have one piece under way, whatever the others had. So the source held 5 MB and more of pieces for copies, and the copier 10 MB for the checkpoints that follow them.
Only paced checkpoints had a bound. With larger shards that is a megabyte for each replica, on a node of any size.

**Choice.** Every piece borrows from a reserve of the node, until it is written or confirmed. Checkpoints and copies have one each, so that a stalled link holds up no checkpoint.
We did not limit the copier's requests instead: it does not know how large a shard is, and requests to dead sources would hold the places.

| with one slow disk | highest peak in each run, MiB |
|---|---|
| Before, 10 runs | 57 to 80; five at 64 or more |
| The reserves alone, 6 runs | 61 to 63 |
| Also 16 KiB kept free for each replica, 8 runs | 53 to 56 |

The second change covers what the profile still showed: under overload each replica's queues, charges and log index grow by some kilobytes, however small its share is.
It costs a node with 400 replicas up to 6 MiB of rows, and only if the process is full before its rows are.

**What we missed at first.** A copier confirms a piece by asking for the next, so on a fast disk it never confirmed the last. That loan lasted until its timeout of 2 s, for each shard.
It now ends once the copier is back in its group. One node of 256 MiB rebuilt 128 shards on tmpfs, twice each, on a busy machine: 2.5 and 2.6 s without reserves, 8.8 and 12.5 s with them, and 1.0 and 1.4 s now.
The simulator's random plans leave the reserves unbounded, so only the stories in `pieces.rs` and `stops.rs` show such a thing.

**Not changed.** After a sync of 8 s, a node released about 5,000 held messages at once, which took 8 MB for a moment. They are bounded for each replica only.
