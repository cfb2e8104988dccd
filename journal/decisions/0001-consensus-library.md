# 0001: raft-rs for consensus, shown nothing but terms and indexes

**Problem.** A node holds replicas of many shards, moves hundreds of megabytes a second through their logs, and must run
inside a deterministic simulator.

**Options**, from trials made before the first commit:

| | raft-rs 0.7 | openraft 0.10 | our own |
|---|---|---|---|
| CPU for a 256 KB entry on three replicas, batched / singly | 2.3 / 4.1 µs | 2.5 / 52 µs | |
| 512 idle groups | 6% of a core | a whole core | |
| tasks or clocks inside | none | its own | |
| against it | last release in 2023; brings protobuf 2 | cannot be simulated as it is | elections and log matching are where subtle bugs live |

**Choice.** raft-rs, driven through its `Raft` type and not `RawNode`.

- The library sees each entry's term and index only. Our log holds the entries and attaches them when a message is sent.
  So no payload is copied or parsed by protobuf, and old entries can stay on the disk.
- Changes of members are ordinary entries that carry addresses, so a group needs no catalog to find its peers. We keep the
  two rules that the library would keep: one change at a time, and no candidate with a committed change unapplied.
- Its snapshots are not used (006).
- Its election timeout is unseeded, so we set it before each tick. It panics on several malformed messages, so
  `engine::from_wire` screens them first.

**Guessed wrong.** The plan was to pack many pushes into one entry. An entry's payload is one buffer, so that means a
copy. One push an entry costs about a microsecond, and appends and syncs are batched anyway.
