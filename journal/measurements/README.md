# Measurements

Each entry records what was measured, on which code and hardware, and what followed from it.
These are past runs. [The benchmarks](../../docs/benchmarks.md) have the current figures.

## Releases and peers

- [0009: The baseline](0009-baseline.md)
- [0078: What the redesign measured](0078-what-the-redesign-measured.md)
- [0109: The final timing](0109-the-final-timing.md)
- [0118: All the figures of 0.2.0, beside 0.1.0 and our targets](0118-the-figures-of-0.2.0.md)
- [1560: What the latest fixes cost](1560-what-the-latest-fixes-cost.md)
- [1664: Beside ps-lite, with a table as tuned as ours](1664-beside-ps-lite.md)
- [2580: The figures of 0.1.0](2580-the-figures-of-0.1.0.md)
- [2581: The closing timing of 0.4.0](2581-the-closing-timing.md)
- [4991: The closing timing of 0.5.0](4991-the-closing-timing-of-0.5.0.md)
- [4992: The figures that were published with 0.4.0](4992-the-figures-of-0.4.0.md)
- [2582: The open questions of the closing timing](2582-the-open-questions-of-the-closing-timing.md)
- [5625: What the fixes of losses and wrong answers cost the standard job](5625-what-the-fixes-of-losses-cost.md)

## Runs on many machines

- [0032: Separate machines, up to 16](0032-separate-machines.md)
- [0034: Separate machines, up to 34](0034-thirty-four-machines.md)
- [0082: On 64 and 256 machines, beside the floor](0082-on-64-and-256-machines.md)
- [0107: On 64 and 256 machines again](0107-on-64-and-256-machines-again.md)
- [0116: The third series, and no thousand](0116-the-third-series.md)
- [2220: Between machines again](2220-between-machines-again.md)
- [2550: What tips a replica set over](2550-what-tips-a-set-over.md)
- [2551: The largest run](2551-the-largest-run.md)
- [2552: Two builds on the same 64 machines](2552-two-builds-on-the-same-machines.md)
- [4620: One overloaded set on real machines](4620-overload-on-real-machines.md)
- [4740: The targets of the full shape, on 256 machines](4740-the-full-shape-on-256-machines.md)
- [4920: The full shape on 1,000 machines, a second time](4920-the-full-shape-on-1000-machines.md)
- [4921: Where the time goes at full size](4921-where-the-time-goes-at-full-size.md)

## Overload and faults

- [0064: Why a slowed node stalled steps](0064-stalls-under-a-slowed-node.md)
- [0096: The top rate, lone pushes and faults, measured again](0096-slow-nodes-measured.md)
- [2192: Two waits that had grown](2192-two-waits-that-had-grown.md)
- [2193: Overload on full CPUs](2193-overload-on-full-cpus.md)
- [3645: Surges and a lost zone on 12 and 24 nodes](3645-surges-on-many-nodes.md)
- [4660: The overload targets, measured](4660-the-overload-targets-measured.md)
- [4710: The overload targets, three times, on the final code](4710-the-overload-targets-three-times.md)
- [4721: The start of a crowd, and a lost zone, on many sets](4721-the-start-and-a-lost-zone-on-many-sets.md)
- [5024: Why a replica set stayed overloaded, and what cured it](5024-why-a-replica-set-stayed-overloaded.md)

## What rows, requests and copies cost

- [0010: Most of a row's cost is finding its page](0010-where-the-time-goes.md)
- [0058: What small steps cost with the link](0058-cost-of-small-steps.md)
- [0068: The cost of a row, a third time](0068-the-cost-of-a-row.md)
- [0073: Workloads that start empty, drift, burst and mix tables](0073-other-traffic.md)
- [0097: What a row costs, beside the prototype](0097-what-a-row-costs.md)
- [0099: Cores, one shard and the peers](0099-cores-and-peers.md)
- [0103: The training thread's wait, measured](0103-pytorch-measured.md)
- [0104: What a small part costs](0104-the-cost-of-a-part.md)
- [0108: On a GPU at last](0108-on-a-gpu-at-last.md)
- [1602: What TLS costs a worker](1602-what-tls-costs-a-worker.md)
- [1663: What fewer bytes cost a model](1663-what-fewer-bytes-cost-a-model.md)
- [1751: Where a small step goes, and two savings that were not kept](1751-where-a-small-step-goes.md)
- [1752: Large servers](1752-large-servers.md)
- [1784: What a change of the map costs](1784-what-a-change-of-the-map-costs.md)
- [1843: The standard job after the row loops](1843-the-standard-job-after-the-row-loops.md)
- [1850: An hour of new IDs](1850-an-hour-of-new-ids.md)
- [2031: What steps waited for during a split](2031-freeing-ceded-rows.md)
- [2104: What the disk costs, and one node for each disk](2104-the-cost-of-the-disk-and-several-disks.md)
- [2190: Small parts beside the floor, and the kept relay](2190-small-parts-beside-the-floor.md)
- [2492: What snapshots, followers and parts still cost](2492-what-backups-still-cost.md)
- [2522: Warm buffers, and the gain that was lost](2522-warm-buffers-and-the-lost-gain.md)
- [4742: Sizing, with parts and messages apart](4742-parts-and-messages-apart.md)
- [4762: What a part still costs](4762-what-a-part-still-costs.md)
- [4780: The tail of acknowledgements on disk is the disk's](4780-the-tail-on-disk.md)
- [4781: A stored row takes 1,300 bytes of a machine, and unread bytes have a bound](4781-the-price-of-a-stored-row.md)
- [4782: Where a small node's memory went](4782-where-a-small-nodes-memory-went.md)
- [4783: A rebuild of 4,096 small tables, and `stats` of 300](4783-many-small-tables.md)
- [4801: Why a restore is slower than a snapshot](4801-why-a-restore-is-slower-than-a-snapshot.md)
- [5021: The servers' roofline, and five redesigns that did not pay](5021-the-roofline-and-redesigns-that-did-not-pay.md)
- [5022: Where a row's CPU goes on Emerald Rapids, and what moves it](5022-where-a-rows-cpu-goes.md)
- [6402: Forming takes six seconds, and the preload's parts were too small](6402-forming-and-the-preload.md)
- [6410: Twelve real servers, in turn with 0.5.0](6410-twelve-servers-in-turn.md)
- [6411: The rig's targets and the standard job, in turn with 0.5.0](6411-the-rigs-targets-in-turn.md)
