# 0927: The whole change to the core since 0.2.0, read by somebody new

The aim was what the attackers of single fixes could not see: fixes that contradict each other, deletions on weak evidence, and overflows.

**Read.** The changes from 564d07e to fb3ec5e in `client`, `store` and `replica`, and the files on consensus, copies and recovery in whole.

**Not read.** In `replica`: `catalog/`, `config.rs`, `io.rs` and `worker.rs`. The crates `protocol`, `table`, `net`, `node` and `admin`. The tests. No real process was run.

**Run.** No random mode of the simulator makes a disk unreadable. So a story that was not kept dealt that at random, with crashes, power cuts, bad disks, cut lanes, drains and the loss of one disk.

| runs | outcome |
|---|---|
| About 880 in which no disk is lost | No push lost, and no outage that lasts. |
| About 710 with more faults, half of them with a lost disk | No push lost. 14 did not heal. In the four that were traced, a voter had been removed and then a second was lost. |
| About 830 that begin with a forced `recover` | One lost pushes: [926](../bugs/0926-an-invitation-retired-no-unreadable-replica.md). 55 did not heal. The four that were traced had rebooted a voter of a group that was short of voters. |
| About 920 of those without power cuts, after that fix | All but one healed, or ended at the log's bound (below). That one lost pushes as `docs/guarantees.md` says: the nodes that were given up returned, and could not hear of it. |
| New seeds of the six modes, 180 to 400 of each | None failed. |

About one run in a hundred ended early at the simulator's bound on the log. Those that were traced had an unreadable replica, whose entries the simulated disk does not park.
Two drains got no answer; the one that was traced asked a catalog whose only disk was full.

**Seen, and left.**

- A removed replica's record can outlast its checkpoint, if the disk is full and the node crashes. It is parked, and stays until the log has gone round. Two runs ended so.
- A replica that retires takes its whole log for committed, and still answers a copy's request that it held at that moment. That could only matter if the order is then given up, and the copier missed the roll call. A story has since shown it, and it is mended: [966](../bugs/0966-a-retiring-replica-fed-a-copy.md).
- `replica/group/tails.rs` adds 1 to an index from a peer. Only a peer that lies can make that overflow, and a release build wraps.
