# 0076: Parts that own their state, and a replica that wires them

> **Superseded** by [1300](1300-parts-that-own-their-state.md), which finished dividing the replica into parts.

**Problem.** One folder held a replica's 34 files, and 28 of them extended one struct and reached into each other's fields. Fourteen
knew the Raft library. Several words had two or three meanings.

**Options.**

1. *Move the files that extend `Replica` into the new folders as they are.* Every field would have become visible to the whole crate.
2. *Keep all that extends `Replica` in `group/`, and move out only what has private state.* Chosen. A folder then says what a file may touch.

**What became what.** `consensus::Engine` has a method for each thing that we ask of raft-rs, and returns its decisions as our types.
Proofs, pulls and barriers went to `read/`; the journal's books and aging to `push/`; checkpoints and both ends of a copy to
`transfer/`; recovery to `trust/`. `grants/` stayed beside `link/`, since its queues are a leader's. What a node asks of its disk went to
`protocol`, so `store` no longer imports `replica`.

Each wait that used `peer_patience` has a method of `Limits`. They still scale with that one field, because the simulator draws it,
and further draws would have changed every seed.

| was | is |
|---|---|
| a window's, the lobby's and the hot IDs' *round* | attempt, bid, survey |
| the client's *mark* | last probe |
| discovery's *probation* | starting up |
| *leeway*, *swamped* | backoff, backlogged |

**Check.** After each step, 60 seeds in each of the simulator's three modes had the same fingerprints as before.

**Not done.** `group/` is not thin yet. Changes of members, handovers, rollbacks and the orderly stop still decide on the replica's own
fields, and `Leader` and `Peer` show theirs to the whole folder.
