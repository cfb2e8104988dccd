# 4600: The driver's load, DNS, keepalives and a container's limits

A review of the code against the kernel's and tokio's sources named five mismatches. Those with a number below were shown on 0.4.0 by
[their tests](../../tests/operations/test_surroundings.py) before they were fixed.

| mismatch | on 0.4.0 | now |
|---|---|---|
| Among several threads the driver runs in `block_on`, which is none of the workers whose busy time was averaged. | With 1,024 replicas the driver ran or waited for a core 100% of the time, and no reading included it. | The driver times its own waits, and the larger share counts. |
| Every dial asked DNS, and waited without a limit. | Two nodes asked 65 times in 5 s for a dead one. A worker did not reconnect in 90 s while the resolver hung. | At most one lookup a second for a name that fails, and one in 30 s for one that works. The last addresses stand in. |
| With a user timeout below the idle time, the kernel ends a connection after one unanswered probe. | One lost packet each way ended an idle worker's connection. | A node sends each client a pulse every 45 s, which TCP retransmits. So neither kernel probes, and workers of 0.4.0 gain too. |
| A pod with only a request took all cores for its own. | 22 threads for a request of one CPU. | The request is read back from `cpu.weight` or `cpu.shares`. |
| `memory.high` was not read, nor how much of a CPU quota is used. | Read from the code. | Both count. A quota already bounded the threads, through the standard library, so the review was half wrong there. |

## Options

- **Busy time or CPU time for the driver.** On small virtual machines a saturated node is given 25 to 30% of its core, so CPU time would miss it.
- **A resolver of our own** (hickory) knows the records' lifetimes, but not `nsswitch.conf`. A general cache (moka) has no "stale while it fails, and soon again after a failed dial", which is all of the logic.
- **A cache for the process** would be inherited half locked by a forked worker. So each client and each node has its own, and commands have none.
- **No cache saves a worker's first lookup of each node.** 3,000 workers and 513 nodes still make 1.5 million, times the resolver's search list. Addresses in the map would, at the price of a change of the map for each new pod.
- **Pulses from the client** would make a node of 0.4.0 hang up, since it decodes every message of a client's.
- **Weights outside Kubernetes** mean nothing: the default of 100 would read as 2.5 cores. So they count only where `KUBERNETES_SERVICE_HOST` is set. A request under one CPU is taken for none.
- **`procfs`** parses `/proc/self/cgroup`, which is two lines here, and none of the groups' files. So it was not added.
