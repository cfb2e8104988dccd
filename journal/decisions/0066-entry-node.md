# 0066: The entry node

**Problem.** Three mechanisms chose the node that a request went to: places for small pulls, relays for tiny pushes on 12 nodes or more
([031](0031-fan-out.md)), and detours ([043](0043-detours.md)). The run on 256 machines fell between their thresholds: its parts had 20 KB, and relays
wanted 12. And places took turns, so a slow node got a third of all steps until it was three times as slow as another.

**Choice.** One part, `client/src/core/entry.rs`, divides a call's parts into messages, one for each replica set.

| was | became |
|---|---|
| a place that moved on with each pull, left for a node three times as fast | the lately quicker of two members |
| gathering only with two sets or more, and up to 128 KB for each | always; after 512 KB the choice is made again |
| each part timed and hedged by itself, to a random node | a message is timed once, by its whole size, and its parts are hedged to the same node |
| relays from 12 nodes and up to 12 KB a leader, through the node of the *next* pull | through the node that has just answered; up to 32 KB a leader, or 64 KB from 16 sets on |
| a detour | the same rule, as the entry node of a leader that is out of reach (`routes.rs`) |

**What had to stay.** A bound in bytes: relaying sends them once more, and by the prices of a packet and a byte that stops paying near 64 KB. It is an
estimate. And the detour's wait of a second, with a member that still names the leader: without it, every client would send its window into the void
whenever a leader dies.

**A lone push** looks like any other to its client. But if two pushes in a row are saved at neighbouring indexes, nobody else is pushing, so such a client
goes directly. Among many sets it relays anyway, since there its own core is the limit.

**What failed.** With every uplink choked, relays doubled the load, and a leader gave way in `leaders_stay_when_the_entries_of_all_are_choked`. An entry node
can answer probes while its way to a leader is stuck. So a push that it has had for 500 ms goes directly, as do later ones until one is quick again.
Among few sets that was still too long: relayed bytes piled up unevenly behind equally narrow uplinks, and leaders were voted out for it. There it is
100 ms; at 200 ms, a node that had lost half its CPU still kept its shards.
And a worker whose window never empties would have kept the direct way for ever, so a round may now change to the longer way behind small parts.

**Thousands of clients at once.** The seeds and the catalog's nodes dropped connections, because the lobby for strangers ([024](0024-security.md)) accepted
faster than it could shake hands, filled up, and pushed out callers in the middle of a sound handshake. It could not tell a crowd from a flood. Now callers wait
in the kernel's queue for as long as handshakes keep succeeding: a second at first, and 10 ms more for each. Those with a read token earn nothing, or
they could hold up nodes. Also every client asked the first seed for the whole map; each now starts at a random one.

On one loaded machine, 3,000 clients called three one-core nodes with 1 GiB each. Before, all three dropped callers. Afterwards none did in one run, and one
did in another, with the machine more loaded still. So a node that cannot finish 100 handshakes a second still drops some, and their clients call again.

**Not measured.** What the entry node gains in speed, on an idle machine or on many. A profile of a standard step over 160 nodes and 512 shards, on the
loaded machine, had 30% of the client's time in the kernel, 17% in rows and about 9% in the allocator.
