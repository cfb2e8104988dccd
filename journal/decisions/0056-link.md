# 0056: The link

**Problem.** One push was 10 messages, 17 TCP segments and 3 syncs, and connections between nodes were one-way, so nearly
every message drew a bare acknowledgement. On three nodes b37f62a had 170 packets a second and node at rest, 3,230 at 80
steps a second, and 7,200 at 800. Batching existed, but behind thresholds that real loads fell between.

**Choice.** A node's turn is one sync and then one frame to each peer, limited by a rate with credit (`link/`). The figures
are in [058](../measurements/0058-cost-of-small-steps.md).

| old mechanism | what it became |
|---|---|
| `pacing` held small pushes when four clients pushed within 12.5 ms | turns, for any number of clients and any size |
| `receipts` held acknowledgements for the next pull's rows | nothing: those of one turn leave together anyway |
| `rest` slowed an unused replica's probes | the idle link's 75 ms; a replica whose proof runs low hurries it |
| `losses` sent an empty append behind a full window | the link numbers its batches, and has one tail probe for all groups |
| heartbeat, its response, `Probe`, `Echo`, `Commit`, `Knows` | one `Status`; the round and its echo are in the frame's header |

- **Bytes pay for turns**, one for each MiB. A strict rate would limit a shard to its window in two turns. Below 70 MB/s a
  node it changes nothing.
- **An answer is not news.** If every round asked for a frame back, rounds alone would use up the credit, and a lone push
  would wait. So statuses ride on the next frame, unless the asker's proof is running out.
- **A status is written as the frame leaves**, and says how things are. Sending only what has changed would save bytes at 100
  replicas a node, but a lost frame would then leave a proof resting on an old commit index.
- **Both nodes still dial.** The one with the greater name sends on the other's connection only while its own leads to the
  same process. Trusting the caller's word for its name would have undone [050](0050-identity.md). The price is an idle socket.

**What failed.**

- The first tail probe went out at every tick. On a link of 2.5 KB/s the probes took all the room, and six stories of narrow
  links failed. It now backs off, and small notes stay off the lane for a second after anything was overdue.
- A turn that a change of members had forced still waited for its sync. A leader that died in between left a group of three
  in five that nobody could vouch for (`two_stale_marks_of_five_from_just_before_the_fourth_voter_elect_nobody`).
- A confirmation rode behind entries on an uplink that had just become narrow. A status now confirms what is committed too.
- A slowed node's backlog moved from its peers' notes to its queue of requests, which its delay did not cover. Pushes waited 5 s.
- With all uplinks narrow, relayed pushes were stuck, so one leader had no work and seemed prompt. While most voters are
  slow, a complaint now takes two spans more.
- Open: with all simulated cores slowed 14 times and one 28 times, the lead moved later than the 3 s that the story allows at 6 and 12.

**The price.** A caller that waits for each push before the next gets one every 15 ms, once the credit is spent.
