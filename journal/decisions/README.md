# Decisions

Each entry records one design decision: the problem, the options with their numbers, the choice, and what failed or was guessed wrong.
[The journal's first page](../README.md) names the twenty to read first. An entry that is marked as superseded says at its top what replaced it.

## Consensus, reads and exactly once

- [0001: raft-rs for consensus, shown nothing but terms and indexes](0001-consensus-library.md)
- [0003: Any replica answers pulls, on a proof that needs no leader](0003-reads-without-a-leader.md)
- [0004: Exactly once, by sessions in the log](0004-exactly-once.md)
- [0014: Pulls go to any replica, not to the leader alone](0014-pulls-from-any-replica.md)
- [0027: Slack around a missing leader](0027-missing-leader.md) (partly superseded)
- [0057: The early commit](0057-early-commit.md)
- [0063: Voters stand by rank](0063-elections-by-rank.md)
- [0084: Entries beyond the promotion of a fourth voter](0084-entries-beyond-a-promotion.md) (superseded)
- [0085: Writers, and batches that count once](0085-writers.md) (partly superseded)
- [0092: The fourth voter counts at once, and the rules as built in the model](0092-the-fourth-voter-counts-at-once.md)
- [0114: A leader that is elected again without a committed entry halts](0114-a-leader-that-is-elected-again.md)

## Old disks, restarts and `recover`

- [0007: A rebooted replica takes a floor, and copies no log](0007-recovery.md) (partly superseded)
- [0025: A stale mark is found out by the lives that every note carries](0025-lives.md)
- [0037: Old disks from a group that is growing](0037-bare-majorities.md) (partly superseded)
- [0044: A rollback is shown by claims, and halts the shard](0044-rollbacks.md) (partly superseded)
- [0046: An orderly stop in memory mode](0046-orderly-stops.md)
- [0047: `recover` asks the group, and a mark must be in memory](0047-recover-asks-the-group.md)
- [0050: A node says who it is](0050-identity.md)
- [0093: Nodes that start together listen first](0093-nodes-that-start-together-listen.md)
- [0158: What justifies each deletion](0158-what-justifies-each-deletion.md) (superseded)
- [0360: Every `recover` retires the old replicas first](0360-every-recover-retires-first.md)
- [1370: `recover` stops a shard first, and chooses afterwards](1370-recover-stops-first.md) (partly superseded)
- [1371: `recover` asks where it used to guess](1371-recover-asks-instead-of-guessing.md) (partly superseded)
- [1372: Loading only the lost shards from a snapshot](1372-recover-from-a-snapshot.md)
- [1520: A checkpoint says whether it is committed](1520-a-checkpoint-says-whether-it-is-committed.md) (partly superseded)
- [1550: A snapshot names its tables by their IDs](1550-a-snapshot-names-its-tables.md) (partly superseded)
- [1551: A history that begins in doubt shows nothing until it has a majority](1551-a-history-that-begins-in-doubt.md)
- [1782: A crash beside a reboot still needs an operator](1782-a-crash-beside-a-reboot.md)
- [3136: The seal of a checkpoint](3136-the-seal-of-a-checkpoint.md)
- [3340: One table in two lines of maps](3340-two-lines-of-maps.md) (superseded)
- [3606: An orderly stop leaves no token](3606-no-token-for-an-orderly-stop.md)
- [3607: The last of two voters still does not go on alone](3607-the-last-voter-does-not-go-on.md)
- [3684: Tombstones in the map](3684-tombstones-in-the-map.md) (partly superseded)
- [3688: Two limits that stay](3688-two-limits-that-stay.md) (partly superseded)
- [3842: Four limits of old disks that stay](3842-four-limits-of-old-disks.md) (partly superseded)
- [4200: Erase only with proof](4200-erase-only-with-proof.md)
- [4201: A rebooted catalog hears half of the nodes](4201-a-rebooted-catalog-hears-most-nodes.md)
- [4220: `recover` orders its sources by ancestry, or asks](4220-order-or-ask.md)
- [4221: The simulator runs the loop of `recover` itself](4221-recover-without-io.md)
- [4240: A shard believes only its own log](4240-a-shard-believes-only-its-own-log.md)
- [5700: Heirs vouch for ceded rows, and `recover` can start one from its ancestor's files](5700-heirs-vouch-for-ceded-rows.md)
- [5701: The limits of `recover`, tried again](5701-the-limits-of-recover-again.md)
- [4260: Catalogs are never merged, and shards park what the kept one lacks](4260-catalogs-are-never-merged.md)
- [4460: Parked rows end the way back, a drop waits for silent shards, and a copy's mark stays with the copy](4460-three-late-fixes.md)
- [4560: The last losses that were found by reading](4560-the-last-losses.md)
- [4570: The last known wrong answers of the cluster](4570-the-last-wrong-answers.md)
- [4650: A rolled-back catalog's map is no proof of a loss](4650-a-rival-map-is-no-loss.md)
- [4860: The last known wrong answers of the cluster](4860-refusals-for-the-last-wrong-answers.md)

## The link, flow control and overload

- [0011: A backlog of pushes must wait where it costs nothing](0011-pulls-before-pushes.md) (partly superseded)
- [0026: A slow disk must not be given more](0026-overload.md) (partly superseded)
- [0030: Idle replicas speak less often, and never sleep](0030-idle-nodes.md) (partly superseded)
- [0035: No copy of a push until the last one has arrived](0035-slow-links.md) (superseded)
- [0038: A congested node waits for stragglers](0038-congestion.md)
- [0040: A client that nobody answers asks less](0040-swamped-clients.md) (superseded)
- [0041: When every answer is late](0041-late-answers.md) (partly superseded)
- [0042: A leader says how long its queue is](0042-leeway.md) (superseded)
- [0056: The link](0056-link.md)
- [0060: Grants](0060-grants.md) (partly superseded)
- [0067: The retry budget](0067-retry-budget.md) (partly superseded)
- [0083: The offers of dead workers, and the checks of this design](0083-offers-of-dead-workers.md) (superseded)
- [0098: Large requests take turns](0098-large-requests-take-turns.md) (superseded)
- [0102: Other traffic after grants, and short pulls that pass long ones](0102-other-traffic-again.md)
- [0105: Three thousand workers share one allowance](0105-crowds.md) (partly superseded)
- [0106: A push does not wait for the pull behind it](0106-pushes-do-not-wait-for-pulls.md)
- [1750: Pulls bypass the deciding thread, and requests need one permit](1750-read-permits-and-one-intake.md)
- [1753: Overload slows the workers, and does not queue their pushes](1753-overload-slows-the-workers.md) (partly superseded)
- [4340: A request costs a node the same however late it is](4340-a-late-request-costs-the-same.md) (partly superseded)
- [4500: A node grants whole steps, within one window](4500-grants-for-a-node.md)
- [4520: Pulls wait in line, and a job's start costs half the handshakes](4520-admission-of-pulls.md)
- [4601: Ticks crowded out the inputs of a node with many replicas](4601-ticks-crowded-out-the-inputs.md)
- [4631: More turns for a node that is nearly idle (not merged)](4631-more-turns-for-an-idle-node.md) (superseded)
- [4700: An overloaded set finishes steps before it begins new ones](4700-finish-steps-before-beginning-new-ones.md)
- [4990: A crowd's receive buffers use the memory that is spare](4990-a-crowds-buffers-use-spare-memory.md)
- [4741: Leaders rest when a zone returns (not merged)](4741-rests-when-a-zone-returns.md) (superseded)
- [4763: A lone worker gets more turns](4763-turns-for-a-lone-worker.md)
- [4900: A replay gets the time that its leader can spare](4900-a-replay-gets-the-spare-time.md)

## Slow and stuck nodes

- [0036: Two reasons why a replica never caught up](0036-lagging-replicas.md)
- [0039: A leader that is slow, but not silent](0039-slow-leaders.md) (superseded)
- [0062: One measure of a node's health](0062-delay.md)
- [0075: A replica is judged by what it gains](0075-stalled-replicas.md)
- [0091: A silence is bounded, and leaves a trace](0091-silences.md)
- [0094: Overload is not slowness](0094-overload-is-not-slowness.md) (partly superseded)
- [0095: Which rules on slow nodes could go](0095-what-could-go.md)
- [0170: A leader that gets nothing done gives way](0170-a-leader-with-a-full-log.md)
- [4540: Pulls, leads and shards leave a machine that falls behind](4540-the-slowest-machine.md) (partly superseded)
- [4720: In a crowd, leads move only for a backlog, and come back quickly](4720-leads-move-only-for-a-backlog.md)
- [6053: One controller for the slowest sets](6053-the-slowest-sets.md) (not merged)

## Rows, tables and memory

- [0005: The row store](0005-row-store.md)
- [0012: Sixteen bits, and eight](0012-sixteen-bits.md)
- [0015: Different workers' gradients are not merged](0015-merging-gradients.md)
- [0019: Each shard's rows have a task, and sockets use epoll](0019-threads.md) (partly superseded)
- [0020: Row lifetimes](0020-row-lifetimes.md) (partly superseded)
- [0048: A row that is being pushed does not expire](0048-expiry-and-refusals.md) (partly superseded)
- [0052: Everything counts at its true size](0052-true-sizes.md)
- [0069: Stripes](0069-stripes.md) (partly superseded)
- [0070: Less memory: float16 weights, and small tables](0070-float16-and-small-tables.md)
- [0110: What the process holds](0110-what-the-process-holds.md)
- [1440: A small node uses the system's allocator](1440-the-allocator-of-a-small-node.md)
- [1441: A full node takes every small push that adds no row](1441-what-a-full-node-takes.md) (partly superseded)
- [1442: The backup of a full cluster fits back in](1442-the-backup-of-a-full-cluster.md) (partly superseded)
- [1660: Row loops, and why the prototype's update takes 50 ns](1660-row-loops.md)
- [1661: Many small sections](1661-many-small-sections.md)
- [1662: Stripes are visited only while a shard is behind](1662-stripes-only-when-behind.md)
- [1690: Eviction by pools](1690-eviction-by-pools.md)
- [1691: Rows age while pushes get through, and snapshots keep their ages](1691-rows-age-while-pushes-get-through.md) (partly superseded)
- [1720: Altering a table under training](1720-altering-a-table.md) (partly superseded)
- [1721: Clones and names](1721-clones-and-names.md)
- [1851: What a reservation skipped](1851-what-a-reservation-skipped.md)
- [2131: Altering a lifetime without a pause](2131-altering-without-a-pause.md)
- [2132: One ledger for who gives way](2132-one-ledger.md)
- [2400: Optimizer state in bfloat16](2400-state-in-bfloat16.md)
- [2700: Pieces had no bound for the node](2700-pieces-had-no-bound-for-the-node.md)
- [3030: Sweeps lag behind waiting pushes](3030-sweeps-lag-behind-waiting-pushes.md)
- [3105: How a load keeps its rows under `max_rows`](3105-loads-into-bounded-tables.md)
- [4280: Calls carry IDs, and only the catalog resolves names](4280-calls-carry-ids.md) (partly superseded)
- [4281: A table remembers which settings were altered](4281-which-settings-were-altered.md) (partly superseded)
- [4282: A catalog of five, and one call for a job's tables](4282-a-catalog-of-five-and-one-call.md)
- [4283: A snapshot of all tables outlasts a drop](4283-a-backup-outlasts-a-drop.md)
- [4590: One price for a replica, and a split that is played through first](4590-one-price-for-a-replica.md)
- [4630: Tables divide into stripes without stopping the node](4630-stripes-without-a-stall.md)
- [4761: A thread takes a stripe through all the jobs](4761-stripes-side-by-side.md)
- [4842: A node borrows the memory of a new disk's node](4842-borrowed-memory.md)
- [5023: Cold rows stay in RAM, and there is no tier on SSD](5023-no-tier-on-ssd.md)
- [5600: An upload belongs to its connection, and not to a leader](5600-an-upload-belongs-to-its-connection.md)
- [5400: How a retry of a drop, a rename or a swap is told from a new change](5400-retries-of-table-changes.md)
- [5401: How workers are stopped after a swap](5401-name-fences.md)

## The log, checkpoints and copies

- [0002: A log of our own](0002-log.md)
- [0006: Copies run outside Raft](0006-copies-outside-raft.md)
- [0017: Checkpoints are paced, and give way to a busy disk](0017-checkpoint-pace.md) (partly superseded)
- [0018: The log says when a checkpoint is due](0018-checkpoint-deadlines.md) (partly superseded)
- [0033: A copy gives way where its pieces are slow](0033-copy-pace.md) (partly superseded)
- [0071: The log packs floats, in place of copying them](0071-packing-the-log.md)
- [0072: Every replica keeps logging, and keeps its own checkpoints](0072-fewer-disk-bytes.md)
- [0086: No log fills up for a follower that lags](0086-no-log-fills-up.md)
- [0100: The disk has slow spells, and checkpoints now stay out of the log's way](0100-new-blocks.md)
- [0101: Logging on a majority and checkpoints in turn, prototyped and removed](0101-majority-logs-prototyped.md)
- [1410: A link that is cut between two voters](1410-a-link-that-is-cut-between-two-voters.md)
- [1411: The log grows with the rows, or pushes keep to the pace of checkpoints](1411-pushes-keep-to-the-pace-of-checkpoints.md)
- [1530: A backup fits the disks that it came from](1530-a-backup-fits-its-disks.md)
- [2100: A sound checkpoint that does not parse stops the node](2100-a-checkpoint-that-does-not-parse.md)
- [2101: A copy keeps a window of parcels under way](2101-a-window-of-parcels.md)
- [2102: Cuts and installs wait for many rows at once](2102-cheaper-cuts-and-installs.md)
- [2103: A restart reads ahead, on four threads](2103-restarts-read-ahead.md)
- [2301: A node for each disk](2301-a-node-for-each-disk.md)
- [2493: A checkpoint during the copy was built, and left out](2493-a-checkpoint-during-the-copy.md)
- [4632: Checkpoints only as fast as the log grows](4632-checkpoints-as-fast-as-the-log.md)

## Placement

- [0016: A hot shard counts as several](0016-hot-shards.md)
- [0065: Whole replica sets](0065-whole-replica-sets.md) (partly superseded)
- [0074: Placement weighs bytes](0074-placement-weighs-bytes.md) (partly superseded)
- [1780: Every shard has a home](1780-every-shard-has-a-home.md) (partly superseded)
- [1781: A zone is waited for, and a repair leaves room](1781-a-zone-is-waited-for.md)
- [1783: Less work for a slow node](1783-less-work-for-a-slow-node.md) (superseded)
- [2221: Leads go by spare CPU](2221-leads-by-spare-cpu.md) (superseded)
- [4602: A tree between the nodes and the catalog](4602-a-tree-to-the-catalog.md)
- [4603: One command drains a node for its reboot](4603-a-drain-for-a-reboot.md)
- [6050: The shards of a broken set stay with its survivors](6050-orphans-stay-with-their-survivors.md)

## Splitting and upgrades

- [1810: Shards own ranges, and requests name them](1810-ranges-and-epochs.md)
- [1811: Workers get a map of their own](1811-the-workers-map.md)
- [1812: Levels, floors and finalize](1812-levels.md) (partly superseded)
- [1841: A split is a handover between two ordinary groups](1841-a-split-is-a-handover-between-two-groups.md)
- [2000: The handover as it was built](2000-the-handover-as-built.md)
- [2001: Filling a child, and narrowing its parent](2001-filling-a-child.md)
- [2030: A client follows splits](2030-a-client-follows-splits.md)
- [2060: `recover` derives the ranges from all that is left](2060-recover-across-splits.md)
- [2302: Freezing level 1](2302-freezing-level-1.md)
- [2310: A split needs room on the disks](2310-a-split-needs-disk-room.md) (partly superseded)
- [2401: The first real level](2401-the-first-real-level.md)
- [3190: Two layouts of a message's head](3190-two-layouts-of-a-head.md)
- [4383: The program of level 3 still speaks level 1](4383-level-3-keeps-level-1.md)
- [4591: A child sweeps before it is split, and a folder keeps its port](4591-sweeps-and-ports.md)
- [4950: Release 0.3.0 is refused, but level 1 still runs](4950-retiring-release-0-3-0.md)
- [4951: What the freeze of level 3 and the samples hold](4951-freezing-level-3.md)

## The client and PyTorch

- [0013: No cache in the worker](0013-worker-cache.md)
- [0022: PyTorch: when to push, and how much](0022-pytorch.md) (superseded)
- [0031: One message for each replica set](0031-fan-out.md) (superseded)
- [0043: A worker that cannot reach a leader goes through a follower](0043-detours.md) (superseded)
- [0059: A worker's lag is counted in pushes](0059-bounded-lag.md)
- [0066: The entry node](0066-entry-node.md)
- [0080: PyTorch's habits reach the rows through one parameter](0080-pytorch-habits.md) (superseded)
- [0081: The training thread hands its work to other threads](0081-the-training-thread.md) (partly superseded)
- [0111: Timeouts hold while nodes hang](0111-timeouts-and-nodes-that-hang.md)
- [1310: `step()` pushes, and `push_on_backward` is explicit](1310-step-pushes.md)
- [1311: The stand-in tells what a loop has done](1311-the-stand-in-tells-what-happened.md) (superseded)
- [1330: A state_dict lacks its rows](1330-a-state-dict-lacks-its-rows.md)
- [1331: Frozen tables in checkpoints](1331-frozen-tables-in-checkpoints.md)
- [1332: Sharded TorchRec is the reference](1332-sharded-torchrec-is-the-reference.md)
- [1390: A default secret that only its user can read](1390-a-default-secret.md)
- [1391: Failed pushes that nobody flushes](1391-failed-pushes-that-nobody-flushes.md) (partly superseded)
- [1392: A panic ends the client](1392-a-panic-ends-the-client.md)
- [1393: The Ray launcher creates a cluster only when asked](1393-ray-creates-only-when-asked.md)
- [1511: The exit code, in programs with threads](1511-exit-codes-and-threads.md) (partly superseded)
- [1600: One layout for a step](1600-one-layout-for-a-step.md)
- [1601: One write and one read for a node, and no envelope](1601-one-write-and-one-read-for-a-node.md)
- [1603: A worker's descriptors](1603-a-workers-descriptors.md)
- [1630: Three rules for what a stand-in cannot tell](1630-three-rules-for-what-a-stand-in-cannot-tell.md) (superseded)
- [1631: One matrix for a PyTorch step](1631-one-matrix-for-a-pytorch-step.md)
- [3493: The stand-in stays a vector](3493-the-stand-in-stays-a-vector.md) (superseded)
- [3825: The stand-in reads as a matrix](3825-the-stand-in-reads-as-a-matrix.md) (superseded)
- [3826: Exits that run no code](3826-exits-that-run-no-code.md) (superseded)
- [3840: A deletion is one push](3840-a-deletion-is-one-push.md)
- [4300: The sealed stand-in](4300-the-sealed-stand-in.md)
- [4380: A restart goes on from the rows, and a long replay raises](4380-restarts-go-on-from-the-rows.md)
- [4381: An ordinary end of a process loses no push](4381-an-ordinary-end-loses-no-push.md)
- [4580: The last silent differences from PyTorch](4580-the-last-silent-differences.md)
- [4820: Two of the three unnoticed loops now raise](4820-two-of-the-three-unnoticed-loops.md)
- [4821: Checkpoints of a model as a whole](4821-a-model-as-a-whole.md)
- [4822: One update for all ranks' gradients](4822-merging-the-ranks.md)
- [5100: `Checkpoints` decides from recorded runs](5100-checkpoints-decide-from-recorded-runs.md)
- [5101: Receipts show that the log of offsets fits the rows](5101-receipts-for-offsets.md)
- [5510: One rule for waiting](5510-one-rule-for-waiting.md)
- [5800: A task on Ray returns only once its pushes are saved](5800-ray-tasks-wait-for-their-pushes.md)
- [6320: What the fixes since 0.5.0 cost in Python](6320-what-the-fixes-cost-in-python.md)

## Snapshots, exports and following

- [0021: Export and import](0021-export.md)
- [0049: One run of an export publishes](0049-publishing-an-export.md) (partly superseded)
- [0087: A snapshot is a cut in each shard's log, and old rows are put aside](0087-cuts.md) (partly superseded)
- [0088: A restore loads hidden tables, and swaps them in the catalog](0088-restore.md)
- [0089: Changes are IDs in memory, and a follower keeps its place in its copy](0089-following.md)
- [1350: A snapshot is cut once, and its parts read that cut](1350-one-cut-and-a-ticket.md)
- [1351: FTRL goes on from the weights that a row has](1351-ftrl-goes-on-from-the-weights.md)
- [1352: A follower takes only empty tables and recorded copies](1352-a-follower-takes-only-copies.md)
- [1353: An import refuses a folder whose rows it cannot know](1353-an-import-refuses-what-it-cannot-know.md)
- [2130: A cut's old rows go to the disk, in sorted runs](2130-old-rows-go-to-the-disk.md)
- [2160: Many tables share their requests and files](2160-many-tables-share-requests-and-files.md)
- [2161: A restore scales by parts that meet in a staged table](2161-restores-in-parts.md)
- [2162: Restoring without room for two copies, and a series with retention](2162-restoring-without-room-for-two.md)
- [2163: Backups and followers go by ranges](2163-backups-and-followers-across-splits.md)
- [2490: Cuts share their old rows](2490-cuts-share-their-old-rows.md)
- [4320: Copies that appear whole, and go with their source](4320-copies-that-appear-whole.md)
- [4321: A manifest without a number of pods, and a snapshot that other programs can read](4321-manifests-and-snapshot-folders.md) (partly superseded)
- [4800: An incremental snapshot compares rows, and servers keep nothing for it](4800-incremental-snapshots-compare-rows.md)
- [5300: A series has one order and one owner of deletions](5300-one-order-and-one-owner-of-deletions.md)

## Operating and security

- [0023: Finding the slow server and the hot shard](0023-seeing.md)
- [0024: Security](0024-security.md)
- [0055: A portable wheel, and containers](0055-wheel-and-containers.md)
- [0077: Say what is true, and outlast what runs out](0077-saying-what-is-true.md)
- [1722: Lookups and the gateway](1722-lookups-and-the-gateway.md)
- [1813: Tokens with a prefix, and quotas](1813-tokens-for-teams.md)
- [3420: What a token can take, and the check that bounds it](3420-what-a-token-can-take.md)
- [4571: A manifest that Kubernetes refuses over the old one](4571-a-manifest-that-is-refused.md) (superseded)
- [4600: The driver's load, DNS, keepalives and a container's limits](4600-the-machine-around-a-node.md)
- [4840: Who loads the cluster](4840-who-loads-the-cluster.md)
- [4841: What the server enforces, and what it cannot](4841-what-the-server-enforces.md)
- [4843: Connections to a gateway do not last](4843-connections-that-end.md)
- [4861: A Helm chart whose manifests name no number of pods](4861-a-chart-without-a-number-of-pods.md)

## The code, its tests and its docs

- [0054: Docs for users, and a site that checks its links](0054-docs.md)
- [0076: Parts that own their state, and a replica that wires them](0076-layout.md) (superseded)
- [0250: A simulator's mode in which a minority keeps its faults](0250-a-minority-that-keeps-its-faults.md)
- [1300: A replica is made of parts that own their state](1300-parts-that-own-their-state.md)
- [1460: One build for the tests, and stages side by side](1460-one-build-for-the-tests.md)
- [1461: The catalog's work leaves `Node`](1461-the-catalog-leaves-the-node.md)
- [3222: A CI that does not depend on luck](3222-a-ci-that-does-not-depend-on-luck.md)
- [4382: Each pytest worker gets a sandbox](4382-sandboxes-for-tests.md)
- [4400: Tests wait for events](4400-tests-wait-for-events.md)
- [4760: The benchmark reports a replica that falls behind](4760-a-replica-that-falls-behind.md)
- [4940: Plain names, fewer import cycles, and a list of gates](4940-names-cycles-and-gates.md)
- [5010: Procedures in the guides, rare cases in the reference, and honest known issues](5010-the-manual-and-the-known-issues.md)
- [5020: Guides say what to do, and the journal is sorted](5020-guides-and-journal-that-can-be-read.md)
- [5030: A job that reads offsets goes back after `recover`](5030-offsets-after-recover.md)
- [5200: Trainers delete last, and take the rows back last](5200-trainers-save-and-load-in-order.md)
- [5201: An optimizer and its schedulers are loaded as one](5201-an-optimizer-and-its-scheduler-are-one.md)
- [5230: Two refusals stay, after a second reading](5230-two-refusals-that-stay.md)
- [6350: A suspended lifetime is a part of the definition](6350-a-suspended-lifetime.md)
- [6351: Four limits that stay (K1, K3, K4, K18)](6351-four-limits-that-stay.md)
- [6210: A waiting worker asks a witness, and then probes](6210-witnesses.md)
- [6250: Longer turns in a crowd, and rarer scans of sockets](6250-longer-turns-in-a-crowd.md)
- [6000: A returning member takes a copy when that is cheaper, and both go like one more client](6000-a-returning-member-takes-a-copy.md)
- [6100: What a first step costs beside a later one](6100-what-a-first-step-costs.md)
- [6150: One line of pulls, at every size](6150-one-line-at-every-size.md)
