# 0002: A log of our own

## The problem

With disk durability every replica syncs every gradient before it says anything about it. A node must take
400 MB/s and more, mostly in entries of about 350 KB, on the cores that also move and apply those bytes. And after
a restart it must know whether its disk still holds all that it once confirmed.

## Options

An earlier trial, with 256 KB entries:

| | MB/s | CPU-seconds a GB |
|---|---|---|
| `raft-engine` 0.4 | 410-620 | 1.0-1.6 |
| recycled files, `O_DIRECT`, one sync for 16 entries | 1,690 | 0.23 |

At 400 MB/s the library would cost half a core and have nothing in hand. So the log is the one piece of storage
that we wrote: `crates/store`.

## The format

- One chain of **batches** for all the node's shards, in 64 MB files. A batch is every write that was waiting, in
  whole 4 KB blocks, so no write touches a block that has been synced.
- A batch is a header, a directory of its records, and the entries' bodies. A restart reads headers and
  directories, and the bodies of the last batch alone. Other bodies are checked when they are read.
- Checksums are XXH3. A header's is seeded with the disk's ID, the file's number and the offset, so a recycled file
  needs no erasing, and a client cannot plant a header in a payload.
- Only one batch is ever unsynced. So an unreadable batch is a torn tail only if no later header exists. Each header
  says in which file the log starts, and a full file ends with a signpost to the next, so a missing first or last
  file is noticed too. A damaged log is moved aside, never repaired or deleted.
- Each file starts with the map and every replica's `Meta`, so files go, oldest first, as soon as their entries have.
- The **mark**, 24 bytes in `/dev/shm`, names the last synced batch. Each header holds the checksum of the one before
  and a number drawn at each start, so that names a whole history. It is also what tells a last batch that rotted from
  one that was torn.

## Measured

`cargo run --release -p embedps-store --example log_speed`, one run each, on a 32-core machine that was busy with
other builds. There `dd` with direct, synced 4 MB writes reached 1,100 MB/s.

| entry, writes in flight | new files, MB/s | recycled files, MB/s | CPU-s a GB, recycled | restart, s a GB |
|---|---|---|---|---|
| 350 KB, 16 | 1,227 | 1,221 | 0.30 | 0.02 |
| 350 KB, 1 | 576 | 706 | 0.52 | 0.07 |
| 5 KB, 64 | 449 | 573 | 0.79 | 0.27 |
| 5 KB, 1 | 20 | 21 (0.24 ms a write) | 20 | 1.4 |
| 268 MB, 1 | 1,201 | 1,012 | 0.39 | 0.19 |

Reading back ran at 1,100-1,200 MB/s for the first three. The virtual disk's host may have cached what restarts read.

## What we guessed wrong

- Recycling was meant to be the main gain. Here it gives a quarter more for small batches, and nothing for large ones.
- A ballast file looked like the way out of a full disk, but waiting writes would eat it before any trim came up.
  Instead trims overtake the writes that wait, and 32 KB stay allocated after the last batch, so that the log can
  always record that it has let go of a file.
- Of seven bugs planted by hand, the first tests missed one: leaving out the number drawn at each start. Two lives
  that write the same batch are now a test.
