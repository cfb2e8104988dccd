# 5029: How other systems handle overload and slow machines

These notes were taken for [5024](../measurements/5024-why-a-replica-set-stayed-overloaded.md), before [4340](../decisions/4340-a-late-request-costs-the-same.md) and [4540](../decisions/4540-the-slowest-machine.md) were built. They were added to the journal later.

From their sources and design docs. [M] marks what is from memory.

**CockroachDB** (`storeliveness`, `kvflowcontrol`, `allocator`; files of several dates).
- Heartbeats go between stores, and not for each range. They come every second, grant 3 s of support, and are batched for 10 ms. They stop between stores that no longer need each other. Each needs a disk write.
- Admission queues put liveness first. The CPU counts as overloaded above 32 runnable goroutines a core.
- Each pair of tenant and receiving store has 16 MiB of tokens, and 8 MiB for background work. Tokens return when the receiver admits the entry. Regular writes wait for a quorum's tokens, and a slow follower gets a send queue. Background work waits for all [M].
- Every minute, a store that is 10% above the mean CPU moves leases or replicas. A range splits at 2,500 queries a second, or at 250 ms of CPU a second when that rule was introduced.

**TiKV and PD** (`slow_score.rs`, `evict_slow_store.go`, `hot_region_config.go`).
- A store probes its own disk, and scores from 1 to 100. A round of 30 probes doubles the score if 10% time out. It falls back over five minutes. A late answer is not counted if the store is busy.
- At 100, PD evicts its leaders, and waits 30 minutes before it trusts it again. With two slow stores it does nothing, unless they share a failure domain and that option is on.
- Moves of hot regions tolerate 5%, need three hot reports, consult five minutes of history, and run four at a time. A store adds at most 15 replicas a minute. It is given up after 30 minutes.

**FoundationDB** (`ServerKnobs.cpp`, `Ratekeeper`, `LoadBalance`, `FlowTransport.cpp`).
- One ratekeeper reads the queues every 0.1 s, and limits the start of transactions [M]. A storage queue's target is 1,000 MB, with a spring of 100 MB, or 750 MB for batch work. It ignores the worst zone, so the second slowest sets the pace.
- A request earns 0.05 of a hedge, up to 100. Each hedge lengthens the next one's delay.
- A connection pings once a second. Any bytes within 2 s count as life. Servers normally do not ping clients.
- A shard splits at 1 MB/s of writes. A server aims to be in five teams, and is the source of two moves at once. Moves by queue length are off by default.

**Scylla** (`config.cc`, `topology-over-raft.md`).
- A core holds about 10 to 100 tablets of 5 GB. They split at twice that size, and merge at half.
- One balancer reads sizes every 60 s, and evens them to 1%. A core sends two tablets and receives two at once.
- I saw no setting for balancing by heat. Shedding by concurrency is off by default.

**gRPC** (proposals A6 and A8).
- A client has tokens for each server name, 10 in the example. A failure costs one, and a success earns 0.1. At half or fewer, retries and hedges stop.
- There are at most five attempts, with 20% jitter. The server may name the delay, or forbid the retry.
- A server allows a ping without data every five minutes, and disconnects at the third violation.

**Slicer** (second-hand notes).
- It ranks moves by the imbalance removed for each key moved, and moves at most 9% of the keys in a round. It replicates hot slices.
- It replaced consistent hashing, whose hottest task was 50% above the mean. 95% of assignments arrive within 2 s.

**Homa** (`protocol.md`).
- A sender sends one round trip's bytes unasked. The receiver grants the rest, about eight round trips' worth at a time, with the shortest messages first and a small share for the oldest.
- Only one resend request to a peer is outstanding, however many calls are late, since lateness usually means overload. `BUSY` resets the timeout. Control packets go first.
