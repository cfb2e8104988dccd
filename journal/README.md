# Journal

Each file records one key decision: the problem, what was tried, the choice, and what failed or was guessed wrong.
An entry describes the program as it was on that day. Within a subject, a higher number is later and may overrule a lower one.

The stories of single bugs are in [bugs/](bugs/README.md). Both folders share one series of numbers.

## Consensus, reads and exactly once

- [001: raft-rs for consensus, shown nothing but terms and indexes](001-consensus-library.md)
- [003: Any replica answers pulls, on a proof that needs no leader](003-reads-without-a-leader.md)
- [004: Exactly once, by sessions in the log](004-exactly-once.md)
- [014: Pulls go to any replica, not to the leader alone](014-pulls-from-any-replica.md)
- [027: Slack around a missing leader](027-missing-leader.md)
- [057: The early commit](057-early-commit.md)
- [063: Voters stand by rank](063-elections-by-rank.md)
- [084: Entries beyond the promotion of a fourth voter](084-entries-beyond-a-promotion.md)
- [085: Writers, and batches that count once](085-writers.md)
- [092: The fourth voter counts at once, and the rules as built in the model](092-the-fourth-voter-counts-at-once.md)
- [114: A leader that is elected again without a committed entry halts](114-a-leader-that-is-elected-again.md)

## Old disks, restarts and `recover`

- [007: A rebooted replica takes a floor, and copies no log](007-recovery.md)
- [025: A stale mark is found out by the lives that every note carries](025-lives.md)
- [037: Old disks from a group that is growing](037-bare-majorities.md)
- [044: A rollback is shown by claims, and halts the shard](044-rollbacks.md)
- [046: An orderly stop in memory mode](046-orderly-stops.md)
- [047: `recover` asks the group, and a mark must be in memory](047-recover-asks-the-group.md)
- [050: A node says who it is](050-identity.md)
- [093: Nodes that start together listen first](093-nodes-that-start-together-listen.md)
- [158: What justifies each deletion](158-what-justifies-each-deletion.md)
- [360: Every `recover` retires the old replicas first](360-every-recover-retires-first.md)
- [1370: `recover` stops a shard first, and chooses afterwards](1370-recover-stops-first.md)
- [1371: `recover` asks where it used to guess](1371-recover-asks-instead-of-guessing.md)
- [1372: Loading only the lost shards from a snapshot](1372-recover-from-a-snapshot.md)
- [1520: A checkpoint says whether it is committed](1520-a-checkpoint-says-whether-it-is-committed.md)
- [1550: A snapshot names its tables by their IDs](1550-a-snapshot-names-its-tables.md)
- [1551: A history that begins in doubt shows nothing until it has a majority](1551-a-history-that-begins-in-doubt.md)
- [1782: A crash beside a reboot still needs an operator](1782-a-crash-beside-a-reboot.md)
- [3136: The seal of a checkpoint](3136-the-seal-of-a-checkpoint.md)
- [3340: One table in two lines of maps](3340-two-lines-of-maps.md)
- [3606: An orderly stop leaves no token](3606-no-token-for-an-orderly-stop.md)
- [3607: The last of two voters still does not go on alone](3607-the-last-voter-does-not-go-on.md)
- [3684: Tombstones in the map](3684-tombstones-in-the-map.md)
- [3688: Two limits that stay](3688-two-limits-that-stay.md)
- [3842: Four limits of old disks that stay](3842-four-limits-of-old-disks.md)
- [4200: Erase only with proof](4200-erase-only-with-proof.md)
- [4201: A rebooted catalog hears half of the nodes](4201-a-rebooted-catalog-hears-most-nodes.md)
- [4220: `recover` orders its sources by ancestry, or asks](4220-order-or-ask.md)
- [4221: The simulator runs the loop of `recover` itself](4221-recover-without-io.md)
- [4260: Catalogs are never merged, and shards park what the kept one lacks](4260-catalogs-are-never-merged.md)
- [4240: A shard believes only its own log](4240-a-shard-believes-only-its-own-log.md)

## The link, flow control and overload

- [011: A backlog of pushes must wait where it costs nothing](011-pulls-before-pushes.md)
- [026: A slow disk must not be given more](026-overload.md)
- [030: Idle replicas speak less often, and never sleep](030-idle-nodes.md)
- [035: No copy of a push until the last one has arrived](035-slow-links.md)
- [038: A congested node waits for stragglers](038-congestion.md)
- [040: A client that nobody answers asks less](040-swamped-clients.md)
- [041: When every answer is late](041-late-answers.md)
- [042: A leader says how long its queue is](042-leeway.md)
- [056: The link](056-link.md)
- [060: Grants](060-grants.md)
- [067: The retry budget](067-retry-budget.md)
- [083: The offers of dead workers, and the checks of this design](083-offers-of-dead-workers.md)
- [098: Large requests take turns](098-large-requests-take-turns.md)
- [102: Other traffic after grants, and short pulls that pass long ones](102-other-traffic-again.md)
- [105: Three thousand workers share one allowance](105-crowds.md)
- [106: A push does not wait for the pull behind it](106-pushes-do-not-wait-for-pulls.md)
- [1750: Pulls bypass the deciding thread, and requests need one permit](1750-read-permits-and-one-intake.md)
- [1753: Overload slows the workers, and does not queue their pushes](1753-overload-slows-the-workers.md)
- [2190: Small parts beside the floor, and the kept relay](2190-small-parts-beside-the-floor.md)
- [2192: Two waits that had grown](2192-two-waits-that-had-grown.md)
- [4340: A request costs a node the same however late it is](4340-a-late-request-costs-the-same.md)
- [4500: A node grants whole steps, within one window](4500-grants-for-a-node.md)
- [2193: Overload on full CPUs](2193-overload-on-full-cpus.md)
- [3645: Surges and a lost zone on 12 and 24 nodes](3645-surges-on-many-nodes.md)

## Slow and stuck nodes

- [036: Two reasons why a replica never caught up](036-lagging-replicas.md)
- [039: A leader that is slow, but not silent](039-slow-leaders.md)
- [062: One measure of a node's health](062-delay.md)
- [064: Why a slowed node stalled steps](064-stalls-under-a-slowed-node.md)
- [075: A replica is judged by what it gains](075-stalled-replicas.md)
- [091: A silence is bounded, and leaves a trace](091-silences.md)
- [094: Overload is not slowness](094-overload-is-not-slowness.md)
- [095: Which rules on slow nodes could go](095-what-could-go.md)
- [170: A leader that gets nothing done gives way](170-a-leader-with-a-full-log.md)

## Rows, tables and memory

- [005: The row store](005-row-store.md)
- [012: Sixteen bits, and eight](012-sixteen-bits.md)
- [015: Different workers' gradients are not merged](015-merging-gradients.md)
- [020: Row lifetimes](020-row-lifetimes.md)
- [048: A row that is being pushed does not expire](048-expiry-and-refusals.md)
- [052: Everything counts at its true size](052-true-sizes.md)
- [069: Stripes](069-stripes.md)
- [070: Less memory: float16 weights, and small tables](070-float16-and-small-tables.md)
- [110: What the process holds](110-what-the-process-holds.md)
- [1440: A small node uses the system's allocator](1440-the-allocator-of-a-small-node.md)
- [1441: A full node takes every small push that adds no row](1441-what-a-full-node-takes.md)
- [1442: The backup of a full cluster fits back in](1442-the-backup-of-a-full-cluster.md)
- [1660: Row loops, and why the prototype's update takes 50 ns](1660-row-loops.md)
- [1661: Many small sections](1661-many-small-sections.md)
- [1662: Stripes are visited only while a shard is behind](1662-stripes-only-when-behind.md)
- [1663: What fewer bytes cost a model](1663-what-fewer-bytes-cost-a-model.md)
- [1690: Eviction by pools](1690-eviction-by-pools.md)
- [1691: Rows age while pushes get through, and snapshots keep their ages](1691-rows-age-while-pushes-get-through.md)
- [1720: Altering a table under training](1720-altering-a-table.md)
- [4280: Calls carry IDs, and only the catalog resolves names](4280-calls-carry-ids.md)
- [4281: A table remembers which settings were altered](4281-which-settings-were-altered.md)
- [4282: A catalog of five, and one call for a job's tables](4282-a-catalog-of-five-and-one-call.md)
- [4283: A snapshot of all tables outlasts a drop](4283-a-backup-outlasts-a-drop.md)
- [1721: Clones and names](1721-clones-and-names.md)
- [1850: An hour of new IDs](1850-an-hour-of-new-ids.md)
- [1851: What a reservation skipped](1851-what-a-reservation-skipped.md)
- [2131: Altering a lifetime without a pause](2131-altering-without-a-pause.md)
- [2132: One ledger for who gives way](2132-one-ledger.md)
- [2400: Optimizer state in bfloat16](2400-state-in-bfloat16.md)
- [2700: Pieces had no bound for the node](2700-pieces-had-no-bound-for-the-node.md)
- [3030: Sweeps lag behind waiting pushes](3030-sweeps-lag-behind-waiting-pushes.md)
- [3105: How a load keeps its rows under `max_rows`](3105-loads-into-bounded-tables.md)

## The log, checkpoints and copies

- [002: A log of our own](002-log.md)
- [006: Copies run outside Raft](006-copies-outside-raft.md)
- [017: Checkpoints are paced, and give way to a busy disk](017-checkpoint-pace.md)
- [018: The log says when a checkpoint is due](018-checkpoint-deadlines.md)
- [033: A copy gives way where its pieces are slow](033-copy-pace.md)
- [071: The log packs floats, in place of copying them](071-packing-the-log.md)
- [072: Every replica keeps logging, and keeps its own checkpoints](072-fewer-disk-bytes.md)
- [086: No log fills up for a follower that lags](086-no-log-fills-up.md)
- [100: The disk has slow spells, and checkpoints now stay out of the log's way](100-new-blocks.md)
- [101: Logging on a majority and checkpoints in turn, prototyped and removed](101-majority-logs-prototyped.md)
- [1410: A link that is cut between two voters](1410-a-link-that-is-cut-between-two-voters.md)
- [1411: The log grows with the rows, or pushes keep to the pace of checkpoints](1411-pushes-keep-to-the-pace-of-checkpoints.md)
- [1412: The seeds that failed beside lasting faults](1412-the-failing-seeds.md)
- [2100: A sound checkpoint that does not parse stops the node](2100-a-checkpoint-that-does-not-parse.md)
- [2101: A copy keeps a window of parcels under way](2101-a-window-of-parcels.md)
- [2102: Cuts and installs wait for many rows at once](2102-cheaper-cuts-and-installs.md)
- [2103: A restart reads ahead, on four threads](2103-restarts-read-ahead.md)
- [2104: What the disk costs, and one node for each disk](2104-the-cost-of-the-disk-and-several-disks.md)
- [2301: A node for each disk](2301-a-node-for-each-disk.md)
- [2493: A checkpoint during the copy was built, and left out](2493-a-checkpoint-during-the-copy.md)

## Placement

- [016: A hot shard counts as several](016-hot-shards.md)
- [065: Whole replica sets](065-whole-replica-sets.md)
- [074: Placement weighs bytes](074-placement-weighs-bytes.md)
- [1780: Every shard has a home](1780-every-shard-has-a-home.md)
- [1781: A zone is waited for, and a repair leaves room](1781-a-zone-is-waited-for.md)
- [1783: Less work for a slow node](1783-less-work-for-a-slow-node.md)
- [1784: What a change of the map costs](1784-what-a-change-of-the-map-costs.md)

## Splitting and upgrades

- [1810: Shards own ranges, and requests name them](1810-ranges-and-epochs.md)
- [1811: Workers get a map of their own](1811-the-workers-map.md)
- [1812: Levels, floors and finalize](1812-levels.md)
- [1841: A split is a handover between two ordinary groups](1841-a-split-is-a-handover-between-two-groups.md)
- [2000: The handover as it was built](2000-the-handover-as-built.md)
- [2001: Filling a child, and narrowing its parent](2001-filling-a-child.md)
- [2030: A client follows splits](2030-a-client-follows-splits.md)
- [2031: What steps waited for during a split](2031-freeing-ceded-rows.md)
- [2060: `recover` derives the ranges from all that is left](2060-recover-across-splits.md)
- [2061: Splits in the simulator](2061-splits-in-the-simulator.md)
- [2302: Freezing level 1](2302-freezing-level-1.md)
- [2310: A split needs room on the disks](2310-a-split-needs-disk-room.md)
- [2401: The first real level](2401-the-first-real-level.md)
- [3190: Two layouts of a message's head](3190-two-layouts-of-a-head.md)
- [4383: The program of level 3 still speaks level 1](4383-level-3-keeps-level-1.md)
- [4520: Pulls wait in line, and a job's start costs half the handshakes](4520-admission-of-pulls.md)
- [4590: One price for a replica, and a split that is played through first](4590-one-price-for-a-replica.md)
- [4591: A child sweeps before it is split, and a folder keeps its port](4591-sweeps-and-ports.md)

## The client and PyTorch

- [013: No cache in the worker](013-worker-cache.md)
- [022: PyTorch: when to push, and how much](022-pytorch.md)
- [031: One message for each replica set](031-fan-out.md)
- [043: A worker that cannot reach a leader goes through a follower](043-detours.md)
- [059: A worker's lag is counted in pushes](059-bounded-lag.md)
- [066: The entry node](066-entry-node.md)
- [080: PyTorch's habits reach the rows through one parameter](080-pytorch-habits.md)
- [081: The training thread hands its work to other threads](081-the-training-thread.md)
- [103: The training thread's wait, measured](103-pytorch-measured.md)
- [108: On a GPU at last](108-on-a-gpu-at-last.md)
- [111: Timeouts hold while nodes hang](111-timeouts-and-nodes-that-hang.md)
- [1310: `step()` pushes, and `push_on_backward` is explicit](1310-step-pushes.md)
- [1311: The stand-in tells what a loop has done](1311-the-stand-in-tells-what-happened.md)
- [1330: A state_dict lacks its rows](1330-a-state-dict-lacks-its-rows.md)
- [1331: Frozen tables in checkpoints](1331-frozen-tables-in-checkpoints.md)
- [1332: Sharded TorchRec is the reference](1332-sharded-torchrec-is-the-reference.md)
- [1390: A default secret that only its user can read](1390-a-default-secret.md)
- [1391: Failed pushes that nobody flushes](1391-failed-pushes-that-nobody-flushes.md)
- [1392: A panic ends the client](1392-a-panic-ends-the-client.md)
- [1393: The Ray launcher creates a cluster only when asked](1393-ray-creates-only-when-asked.md)
- [1510: Training loops as people write them, against plain PyTorch](1510-loops-against-plain-pytorch.md)
- [1511: The exit code, in programs with threads](1511-exit-codes-and-threads.md)
- [1600: One layout for a step](1600-one-layout-for-a-step.md)
- [1601: One write and one read for a node, and no envelope](1601-one-write-and-one-read-for-a-node.md)
- [1602: What TLS costs a worker](1602-what-tls-costs-a-worker.md)
- [1603: A worker's descriptors](1603-a-workers-descriptors.md)
- [1630: Three rules for what a stand-in cannot tell](1630-three-rules-for-what-a-stand-in-cannot-tell.md)
- [1631: One matrix for a PyTorch step](1631-one-matrix-for-a-pytorch-step.md)
- [1930: Checking the rebuilt step](1930-checking-the-rebuilt-step.md)
- [3493: The stand-in stays a vector](3493-the-stand-in-stays-a-vector.md)
- [3825: The stand-in reads as a matrix](3825-the-stand-in-reads-as-a-matrix.md)
- [3826: Exits that run no code](3826-exits-that-run-no-code.md)
- [4380: A restart goes on from the rows, and a long replay raises](4380-restarts-go-on-from-the-rows.md)
- [4381: An ordinary end of a process loses no push](4381-an-ordinary-end-loses-no-push.md)
- [3840: A deletion is one push](3840-a-deletion-is-one-push.md)

## Snapshots, exports and following

- [021: Export and import](021-export.md)
- [049: One run of an export publishes](049-publishing-an-export.md)
- [087: A snapshot is a cut in each shard's log, and old rows are put aside](087-cuts.md)
- [088: A restore loads hidden tables, and swaps them in the catalog](088-restore.md)
- [089: Changes are IDs in memory, and a follower keeps its place in its copy](089-following.md)
- [090: What a second reader found in snapshots, restores, writers and following](090-review-of-a-models-life.md)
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
- [2492: What snapshots, followers and parts still cost](2492-what-backups-still-cost.md)

## Operating and security

- [023: Finding the slow server and the hot shard](023-seeing.md)
- [024: Security](024-security.md)
- [055: A portable wheel, and containers](055-wheel-and-containers.md)
- [077: Say what is true, and outlast what runs out](077-saying-what-is-true.md)
- [1722: Lookups and the gateway](1722-lookups-and-the-gateway.md)
- [1813: Tokens with a prefix, and quotas](1813-tokens-for-teams.md)
- [1870: What teams could do to each other](1870-what-teams-could-do-to-each-other.md)
- [3420: What a token can take, and the check that bounds it](3420-what-a-token-can-take.md)

## Speed on one machine

- [009: The baseline](009-baseline.md)
- [010: Most of a row's cost is finding its page](010-where-the-time-goes.md)
- [019: Each shard's rows have a task, and sockets use epoll](019-threads.md)
- [058: What small steps cost with the link](058-cost-of-small-steps.md)
- [068: The cost of a row, a third time](068-the-cost-of-a-row.md)
- [073: Workloads that start empty, drift, burst and mix tables](073-other-traffic.md)
- [078: What the redesign measured](078-what-the-redesign-measured.md)
- [096: The top rate, lone pushes and faults, measured again](096-slow-nodes-measured.md)
- [097: What a row costs, beside the prototype](097-what-a-row-costs.md)
- [099: Cores, one shard and the peers](099-cores-and-peers.md)
- [104: What a small part costs](104-the-cost-of-a-part.md)
- [109: The final timing](109-the-final-timing.md)
- [118: All the figures of 0.2.0, beside 0.1.0 and our targets](118-the-figures-of-0.2.0.md)
- [1560: What the latest fixes cost](1560-what-the-latest-fixes-cost.md)
- [1664: Beside ps-lite, with a table as tuned as ours](1664-beside-ps-lite.md)
- [1751: Where a small step goes, and two savings that were not kept](1751-where-a-small-step-goes.md)
- [1752: Large servers](1752-large-servers.md)
- [1843: The standard job after the row loops](1843-the-standard-job-after-the-row-loops.md)
- [2522: Warm buffers, and the gain that was lost](2522-warm-buffers-and-the-lost-gain.md)
- [2580: The figures of 0.1.0](2580-the-figures-of-0.1.0.md)
- [2581: The closing timing of 0.4.0](2581-the-closing-timing.md)
- [2582: The open questions of the closing timing](2582-the-open-questions-of-the-closing-timing.md)

## Runs on many machines

- [032: Separate machines, up to 16](032-separate-machines.md)
- [034: Separate machines, up to 34](034-thirty-four-machines.md)
- [082: On 64 and 256 machines, beside the floor](082-on-64-and-256-machines.md)
- [107: On 64 and 256 machines again](107-on-64-and-256-machines-again.md)
- [116: The third series, and no thousand](116-the-third-series.md)
- [2220: Between machines again](2220-between-machines-again.md)
- [2221: Leads go by spare CPU](2221-leads-by-spare-cpu.md)
- [2550: What tips a replica set over](2550-what-tips-a-set-over.md)
- [2551: The largest run](2551-the-largest-run.md)
- [2552: Two builds on the same 64 machines](2552-two-builds-on-the-same-machines.md)

## The code, its tests and its docs

- [054: Docs for users, and a site that checks its links](054-docs.md)
- [076: Parts that own their state, and a replica that wires them](076-layout.md)
- [079: Tests that were eased](079-tests-that-were-eased.md)
- [115: A planted bug for each new rule, and attacks that reach the new requests](115-a-planted-bug-for-each-rule.md)
- [250: A simulator's mode in which a minority keeps its faults](250-a-minority-that-keeps-its-faults.md)
- [1196: Three stories had been eased by the fixes that made them pass](1196-three-stories-had-been-eased.md)
- [1300: A replica is made of parts that own their state](1300-parts-that-own-their-state.md)
- [1460: One build for the tests, and stages side by side](1460-one-build-for-the-tests.md)
- [1461: The catalog's work leaves `Node`](1461-the-catalog-leaves-the-node.md)
- [1540: What a new reader stumbled over](1540-a-new-reader.md)
- [3222: A CI that does not depend on luck](3222-a-ci-that-does-not-depend-on-luck.md)
- [4382: Each pytest worker gets a sandbox](4382-sandboxes-for-tests.md)

## Checks and reviews

- [008: Every bug found, and what found it](008-bugs-found.md)
- [112: What 200,000 seeds found](112-what-200000-seeds-found.md)
- [113: Two of 32,000 seeds with writers](113-two-seeds-of-the-writers.md)
- [117: Closing the second round](117-closing-the-second-round.md)
- [230: Checking the promises with the faults behind the known bugs](230-checking-the-promises-again.md)
- [370: The checks of the first fixes, and what the fixes cost](370-checks-and-costs.md)
- [620: The checks of the second round of fixes](620-the-second-checks.md)
- [850: An upgrade from a real 0.2.0](850-an-upgrade-from-a-real-0.2.0.md)
- [927: The whole change to the core since 0.2.0, read by somebody new](927-the-whole-core-read-anew.md)
- [1071: The rest of the change since 0.2.0, read by somebody new](1071-the-rest-of-the-rust-read-anew.md)
- [1090: All planted bugs are run, and six were missed](1090-all-planted-bugs-are-run.md)
- [1104: The whole change to the Python side since 0.2.0, read by somebody new](1104-the-python-side-read-anew.md)
- [1220: The last checks, and what all the fixes cost](1220-the-last-checks.md)
- [1500: The check of release 0.3.0](1500-the-check-of-release-0-3.md)
- [1521: What a review of the commands found](1521-what-a-review-of-the-commands-found.md)
- [1530: A backup fits the disks that it came from](1530-a-backup-fits-its-disks.md)
- [1910: Placement under review](1910-placement-under-review.md)
- [1950: The promises, checked after eviction, zones, levels and the new client](1950-promises-after-the-new-mechanisms.md)
- [2321: A second look at cuts of single stripes, and at the golden bytes](2321-a-second-look-at-cuts-and-golden-bytes.md)
- [2330: What a second look at snapshots found](2330-breaking-snapshots.md)
- [2350: Judging the promises across splits](2350-promises-across-splits.md)
- [2420: An upgrade between two real releases](2420-an-upgrade-between-two-releases.md)
- [2421: The promises with many mechanisms at once](2421-promises-with-mechanisms-mixed.md)
- [2422: The promise check of 0.4.0](2422-the-promise-check-of-0.4.0.md)
- [2440: New seeds for release 0.4.0](2440-new-seeds-for-0-4.md)
- [2441: Stories on other seeds](2441-stories-on-other-seeds.md)
- [2470: The planted bugs after the replica was rebuilt](2470-planted-bugs-after-the-rebuild.md)
- [2471: Attacks that reach splits, loads from snapshots and upgrades](2471-attacks-on-splits-and-upgrades.md)
- [3548: Leads, and tests that got weaker](3548-leads-and-weaker-tests.md)
- [3860: What came of the leads](3860-what-came-of-the-leads.md)
- [3890: The planted bugs after the round of fixes](3890-planted-bugs-after-the-round-of-fixes.md)
- [3917: The checks before 0.4.0](3917-the-checks-before-0.4.0.md)
- [4022: Seven failing seeds](4022-seven-failing-seeds.md)
- [4300: The sealed stand-in](4300-the-sealed-stand-in.md)
- [4410: A second tester of the PyTorch layer and of exits](4410-silent-differences-and-racing-exits.md)
- [4320: Copies that appear whole, and go with their source](4320-copies-that-appear-whole.md)
- [4321: A manifest without a number of pods, and a snapshot that other programs can read](4321-manifests-and-snapshot-folders.md)
- [4400: Tests wait for events](4400-tests-wait-for-events.md)
- [4430: Where the five rules meet splits and the upgrade](4430-where-the-rules-meet.md)
- [4450: A second reading of the changed tests, two decisions and the docs](4450-a-second-reading.md)
- [4460: Parked rows end the way back, a drop waits for silent shards, and a copy's mark stays with the copy](4460-three-late-fixes.md)
- [4560: The last losses that were found by reading](4560-the-last-losses.md)
- [4570: The last known wrong answers of the cluster](4570-the-last-wrong-answers.md)
- [4571: A manifest that Kubernetes refuses over the old one](4571-a-manifest-that-is-refused.md)
- [4572: The simulator's checks of `recover` are strict again](4572-stricter-checks-of-recover.md)
- [4540: Pulls, leads and shards leave a machine that falls behind](4540-the-slowest-machine.md)
- [4580: The last silent differences from PyTorch](4580-the-last-silent-differences.md)
- [4581: A second reading of the last PyTorch refusals](4581-a-second-reading-of-the-pytorch-refusals.md)
- [4600: The driver's load, DNS, keepalives and a container's limits](4600-the-machine-around-a-node.md)
- [4601: Ticks crowded out the inputs of a node with many replicas](4601-ticks-crowded-out-the-inputs.md)
- [4602: A tree between the nodes and the catalog](4602-a-tree-to-the-catalog.md)
- [4603: One command drains a node for its reboot](4603-a-drain-for-a-reboot.md)
- [4620: One overloaded set on real machines](4620-overload-on-real-machines.md)
- [4621: Three failures that were the checks' own](4621-three-failures-of-checks.md)
- [4650: A rolled-back catalog's map is no proof of a loss](4650-a-rival-map-is-no-loss.md)
- [4651: What the reshuffled seeds found](4651-what-new-seeds-found.md)
- [4630: Tables divide into stripes without stopping the node](4630-stripes-without-a-stall.md)
- [4631: More turns for a node that is nearly idle (not merged)](4631-more-turns-for-an-idle-node.md)
- [4632: Checkpoints only as fast as the log grows](4632-checkpoints-as-fast-as-the-log.md)
- [4640: Breaking the tree, the grants and the upgrade](4640-breaking-the-tree-the-grants-and-the-upgrade.md)
- [4670: A second reading of the line of pulls, the grants and the tree](4670-a-second-reading-of-the-line-the-grants-and-the-tree.md)
- [4660: The overload targets, measured](4660-the-overload-targets-measured.md)
- [4820: Two of the three unnoticed loops now raise](4820-two-of-the-three-unnoticed-loops.md)
- [4860: The last known wrong answers of the cluster](4860-refusals-for-the-last-wrong-answers.md)
- [4861: A Helm chart whose manifests name no number of pods](4861-a-chart-without-a-number-of-pods.md)
- [4740: The targets of the full shape, on 256 machines](4740-the-full-shape-on-256-machines.md)
- [4700: An overloaded set finishes steps before it begins new ones](4700-finish-steps-before-beginning-new-ones.md)
- [4710: The overload targets, three times, on the final code](4710-the-overload-targets-three-times.md)
- [4840: Who loads the cluster](4840-who-loads-the-cluster.md)
- [4841: What the server enforces, and what it cannot](4841-what-the-server-enforces.md)
- [4842: A node borrows the memory of a new disk's node](4842-borrowed-memory.md)
- [4843: Connections to a gateway do not last](4843-connections-that-end.md)
- [4821: Checkpoints of a model as a whole](4821-a-model-as-a-whole.md)
- [4822: One update for all ranks' gradients](4822-merging-the-ranks.md)
- [4800: An incremental snapshot compares rows, and servers keep nothing for it](4800-incremental-snapshots-compare-rows.md)
- [4801: Why a restore is slower than a snapshot](4801-why-a-restore-is-slower-than-a-snapshot.md)
- [4720: In a crowd, leads move only for a backlog, and come back quickly](4720-leads-move-only-for-a-backlog.md)
- [4721: The start of a crowd, and a lost zone, on many sets](4721-the-start-and-a-lost-zone-on-many-sets.md)
- [4760: The benchmark reports a replica that falls behind](4760-a-replica-that-falls-behind.md)
- [4761: A thread takes a stripe through all the jobs](4761-stripes-side-by-side.md)
- [4762: What a part still costs](4762-what-a-part-still-costs.md)
- [4780: The tail of acknowledgements on disk is the disk's](4780-the-tail-on-disk.md)
- [4781: A stored row takes 1,300 bytes of a machine, and unread bytes have a bound](4781-the-price-of-a-stored-row.md)
- [4782: Where a small node's memory went](4782-where-a-small-nodes-memory-went.md)
- [4783: A rebuild of 4,096 small tables, and `stats` of 300](4783-many-small-tables.md)
- [4763: A lone worker gets more turns (not merged)](4763-turns-for-a-lone-worker.md)
- [4880: Trying to break incremental snapshots and `Checkpoints`](4880-breaking-backups-and-checkpoints.md)
- [4890: A second reading of the round's changes](4890-a-second-reading-of-the-round.md)
- [4895: The promises after the changes for crowds, stripes and upgrades](4895-promises-after-the-last-changes.md)
- [4741: Leaders rest when a zone returns (not merged)](4741-rests-when-a-zone-returns.md)
- [4742: Sizing, with parts and messages apart](4742-parts-and-messages-apart.md)
