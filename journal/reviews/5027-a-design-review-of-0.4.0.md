# 5027: A design review of 0.4.0

This review read release 0.4.0 (41a38813), and was added to the journal later. Its paths and line numbers are of that commit. A *heap* is a pile of rules that have grown around one problem.

| Its proposal | What came of it |
|---|---|
| Rebuild retries and admission (heap 1). | [4340](../decisions/4340-a-late-request-costs-the-same.md) and [4500](../decisions/4500-grants-for-a-node.md) replaced several rules. One controller for each connection was not built. |
| Judge each slow node once (heap 2). | [4540](../decisions/4540-the-slowest-machine.md) rebuilt relief. The groups' own rules remain. |
| One budget for memory (heap 3). | [4590](../decisions/4590-one-price-for-a-replica.md) gave replicas one price. The other accounts remain. |
| Simplify `recover` (heap 4). | [4221](../decisions/4221-recover-without-io.md), [4260](../decisions/4260-catalogs-are-never-merged.md) |
| A fixed grace for expiry (heap 5). | It was not built, since it narrows a promise. |
| Retire level 1. | [4383](../decisions/4383-level-3-keeps-level-1.md) |
| Take chance out of CI. | [4382](../decisions/4382-sandboxes-for-tests.md), [4400](../decisions/4400-tests-wait-for-events.md) |
| Mend the mismatches with Linux and libraries. | [4600](../decisions/4600-the-machine-around-a-node.md), [4520](../decisions/4520-admission-of-pulls.md), [4843](../decisions/4843-connections-that-end.md) |
| Sort the journal, and shorten the guides. | [5020](../decisions/5020-guides-and-journal-that-can-be-read.md) |

**[R]** is read, **[C]** counted, and **[G]** guessed. Every proposal, saving and risk is [G], and nothing was built or run. Counts omit unit tests. A bare file name lies beside the path before it. I did not review PyTorch, splits or the row store.

The safety core is clear. The heaps are in the control loops around it, and most predate the last round. Since splits landed (b2ae8cc3), product Rust grew from 81,100 to 90,700 lines, but the client's retry code by only 7% and the slow-node code by 4% [C]. All cuts below remove only about 3,200 lines of Rust, so their worth is predictable behaviour and not size.

**Order of work:** isolate the tests; fix section 5's first four items; rebuild heap 1; retire level 1. Leave heaps 2 to 5 unless measurements point there.

## The heaps

### Heap 1: retries and admission

`crates/client/src/core` spends 2,557 lines in 12 files on this, with 38 constants and 20 limits. The node's intake adds 911 lines, and grants 1,116 [C].

- Five rules answer lateness: `budget.rs`, `backoff.rs`, `backpressure.rs`, `crowd.rs` and `pace.rs`. One timeout mixes five terms (`window.rs:343`), and `nodes.rs:132-157` has six overlapping tests of whether a node answers [R].
- The budget belongs to the client, so healthy nodes pay for probes of the overloaded one (`budget.rs:73`, journal 3645) [R].
- A leader reports its backlog only when probed (`crates/replica/src/group/queries.rs:71`) [R].
- With 3,000 workers, a push counts as late after **3 s**, and a lost one is resent after **31 s** or more (`crates/client/src/core/crowd.rs:34-51`) [C].

**Design.** Keep one controller for each connection, as QUIC does: one window, one budget, one timeout and one outstanding probe. Every response carries the queue time. A relay declines what it may have lost, so a live connection needs no timed resend. Keep sessions, grants and hedged pulls. **Saves 700 lines. Medium risk,** to liveness only. It needs a new workers' protocol.

### Heap 2: slow nodes

There are 1,725 lines in 16 files, and 299 for stragglers [C]. A living leader loses office by handover, complaint, impasse or the catalog's relief. Five dampers act on that [R]. Under `crates/replica/src`, they are `link/delay.rs:171` ("The one damper"), `consensus/impasses.rs:88` and `:114`, `leader/handover.rs:50` and `catalog/placement/relief.rs:5`. Among 153 servers, leaders were still voted out 20 to 30 times a minute (journal 2550) [R].

**Design.** Judge each node once, and not in each of its shards. One function ranks leaders, with one hold-down timer. Keep a plain step-down when commits stall. **Saves 500. High risk:** nearly every rule has a story (journal 095). Compare on real machines first.

### Heap 3: memory and disk

There are 2,904 lines in 18 files, up 15% [C]. Six accounts overlap [R]: fixed shares (`crates/node/src/limits.rs:97`), resident memory (`memory.rs:90`), the ledger (`crates/replica/src/ledger.rs`), leaders' promises (`memory.rs`), the catalog's reservations, and the command's own estimate (`crates/admin/src/room.rs:156`). Rows have four limits: the plain one, and that plus 1/4, 9/32 or 3/8 of the slack (`crates/protocol/src/room.rs:15-28`). The shares knowingly exceed the slack [R].

**Design.** Use one budget that adds up, with `reserve(class, bytes)` returning a token. Commands ask the nodes whether a load fits. Keep leaders' promises. **Saves 500. High risk,** but the commands' part alone is safe.

### Heap 4: `crates/admin`

Its 7,242 lines hold status, bulk reads and recovery. `recover` takes 2,532 lines in 13 files, up 31% [C]. The simulator runs its planner, but not the loop that executes the plan (`crates/admin/src/recover.rs:237-327`). `rival_maps.rs` and `disputes.rs` merge diverged catalogs setting by setting. `caller.rs:86` is a second client, with its own hedges and relays and no retry budget [R].

**Design.** Make three crates. Turn `recover` into a state machine without IO. Let the operator choose one catalog, and keep the other's tables under new names. Send bulk reads through the client. **Saves 600. Medium risk.**

### Heap 5: expiry of rows whose pushes wait

This is last round's true heap. `crates/replica/src/push/aging.rs`, `awaited.rs` and `crates/table/src/keeper.rs` grew from 120 to 485 lines [C]. The leader tracks pushes that it has not received, and guesses link speeds (`awaited.rs:24-26`). Its hooks reach the socket reader (`crates/node/src/clients.rs:124`), and it caps the client's backoff [R].

**Design.** Count from the last saved push, add a fixed grace, and stop the clock while nothing is saved. **Saves 500. Low technical risk, but it narrows a promise** (`docs/guarantees.md:112`).

### Level 1

It touches 128 lines in 49 files, some in unit tests [C]. By reading:

| Needed for | Code |
|---|---|
| Upgrading from main | `crates/protocol/src/layout.rs`, since main's workers still send the first layout; the gates for requests of later levels |
| Stored data | Level branches in `crates/replica/src/machine`, in the catalog's apply code and in writers; readers of old frames, manifests and rates; `python/embedps/torch/_old_groups.py`; `golden/level-1` |
| Only 0.3.0 programs, or clusters not finalized | The four `adapt_to` methods in `crates/protocol/src/level_2.rs`; `Route::UNKNOWN`; `may_lag`; level tests in leaders, `crates/admin` and `crates/replica/src/node/requests.rs:108-121` |

The last row, about 400 lines, can go once upgrades require `finalize` and 0.4.0 workers. **There is a trap.** A program of levels 2 and 3 refuses every level-1 folder (`crates/replica/src/context/levels.rs:26`) [R]. That breaks the promise that stored data always opens, so write an offline migration first. Also tag the release: there is no tag, and `golden/level-2` changed in 14 commits after "Release 0.4.0" [C].

### Harnesses

Keep the judges. The simulator, the benchmark and `tests/load.py` share `crates/checker`, and `tests/promises/oracle.py` is independent on purpose [R]. The plumbing is what repeats: three cluster launchers, three ways to cut a network, and three proxy classes [C]. Merging the Python ones saves 400 lines. CI runs neither `make promises` (7,808 lines) nor the 317 planted bugs. Those all still apply, but patch 153 files by exact text [C], so refactoring will break them silently.

## A push and a pull

The route through the crates is natural, and the pull is a pleasure. The push is not. It passes a quota, an intake permit, an arrival pool, a memory gate, a relay, a grant, six admission conditions and a memory promise, and no page lists them. It is dispatched 110 lines into `Node::route`. The tour sends a pull through the driver (`docs/architecture.md:161`), which ordinary pulls bypass [R].

The outer names are the field's own. Many inner ones are riddles. Eight types are called `Room`, and four `Pace` [C]. These are [R]:

| Where, under `crates/` | Now | Better |
|---|---|---|
| `client/src/core/routes.rs:166` | `is_leader_forsaken` | `leader_hint_is_stale` |
| `client/src/core/budget.rs:49` | `bets`, `repairs` | `hedge_debt`, `retry_debt` |
| `client/src/core/window.rs:172` | "A way around a leader that is out of reach has only another like it to fall back on." | "The leader is unreachable, so wait longer before changing relays." |
| `node/src/clients.rs:124` | `keep_telling` | `report_upload_progress` |
| `node/src/quota.rs:86` | `Guest`; strangers | `ClientConnection`; unauthenticated connections |
| `replica/src/grants/inbox.rs:187` | `doubt_offers` | `revalidate_offers` |
| `replica/src/elections/mod.rs:16-18` | `Arrears`, `Retreat` | `OldestPendingWork`, `CampaignBackoff` |
| `replica/src/memory.rs:64` | "If each want waited anew, the pushes behind them would never have their turn." | "Memory requests share one deadline, or queued pushes would starve." |
| `replica/src/config.rs:89` | "How many work on the node's rows at once." | "The number of row threads." |
| `GLOSSARY.md:16` | "seal", which means something else at `docs/architecture.md:76` | "split fence" and "checkpoint trailer" |

Five models are the headers of `crates/replica/src/read/freshness.rs`, `crates/replica/src/trust/early_commit.rs`, `crates/store/src/mark.rs` and `crates/node/src/driver.rs`, and the invariants in `docs/architecture.md`. Each states a rule and why it holds. Make comments name their subject, instead of "it", "those" or "so many".

## The visitor's view

- **README.** Known issues are 1,518 of its 2,304 words [C]. Move them to `docs/known-issues.md`, and keep a short warning about lost data. Six are repeated in `docs/limits.md` [C].
- **CHANGELOG.** Release 0.4.0 has 3,100 words and 66 bullets of fixes [C]. Keep a summary, and move the upgrade table to `docs/upgrading.md`.
- **Journal.** Pad the numbers to four digits, since 1071 now sorts between 107 and 108. Sort it into `decisions/`, `measurements/`, `reviews/`, `bugs/<subject>/` and `patches/`. Open with twenty decisions that still hold, and mark superseded ones.
- **Tests.** Move the 24 helpers to `harness/`, and the 229 test files [C] to `api/`, `torch/`, `faults/`, `recovery/`, `backups/`, `limits/`, `security/` and `integrations/`. Generate the README's lists from markers; one line has 2,091 characters [C].
- **Results.** Of 166 files, most lie in 27 folders with names like `64k` [C]. Keep the current run, and move the rest to the journal.

The diaries are `benchmarks/results/fleet/README.md`, whose summary covers the first three of five series, and "What do the fixes since 0.3.0 cost?" in `docs/benchmarks.md`. The soak that `docs/limits.md` cites is 791 commits old [C].

Two contradictions matter [R]. The README labels its rates "0.4.0", but `docs/benchmarks.md:110` says that they predate most fixes, and that the top rate of 0.4.0 is 11% below that of 0.3.0. `CONTRIBUTING.md:34` says that no test asserts on speed, and five assertions do [C].

## Chance in CI

I did not see CI's logs. Six failures in nine, over 1,339 test functions, mean about one in 1,200 runs of a test [C]. Twenty repeats before a merge cannot find that.

| Source | Extent [C] |
|---|---|
| Shared ports and home folder | Only 73 marks ask for a private network |
| Shared syncs and free space | Every cluster uses one file system (`tests/cluster.py:216`); nodes react to 75 ms of delay |
| Shared cores | 24 jobs on 32 cores; nodes read the whole machine's load and move leaders by it (`crates/node/src/cores.rs:39`) |
| Sleeps outside `while` loops | 209, in 91 files; some rightly wait for a lease |
| Deadlines | 80 literal timeouts and 31 grace periods of at most 10 s; 5 upper bounds on elapsed time |
| Readings that can go stale | 96 lookups of a leader, 42 assertions on one status, 78 reads of a log |
| Pauses sent by hand | 16 |

`/dev/shm` is not a cause: each cluster has its own folder [R].

1. **Run each pytest worker in its own network, mount and PID namespaces,** with a private home and `/tmp`. That ends races for ports and Ray's files.
2. **Give it its own cores and a tmpfs of fixed size.** No check is lost, since `power_off` only kills a process and erases its mark (`tests/cluster.py:121`) [R]. Tests of disks keep real ones. CI may take twice as long.
3. **Add named failpoints to the checked build,** as etcd and TiKV have. There are none [C]. A test then holds a node at a step, instead of sleeping towards it.
4. **Make readings barriers.** Add a status that waits for the next tick, a way to pin a leader, and one `pause`. Let `init` return only once the catalog takes reservations (bug 3910).
5. **Lint** against new bare sleeps, signals and literal deadlines.

The first two need few edits to tests, and should land first.

## Mismatches with the outside

The code and sources are [R], and the effects [G].

1. **A saturated driver is invisible.** `crates/node/src/machine.rs:58` averages tokio's workers. With several threads, the driver runs in `block_on` (`lib.rs:164`), which is no worker (tokio 1.55, `Runtime::block_on`). Unless all its cores are full too, such a node is judged slow instead of overloaded, and keeps granting. Take the larger of the two loads.
2. **Socket memory is neither bounded nor measured.** Nothing sets `SO_RCVBUF`, `SO_SNDBUF` or `TCP_NOTSENT_LOWAT` [C], and the gauge reads only `statm` (`crates/node/src/memory.rs:210`). Linux starts to squeeze all TCP sockets at 6.25% of RAM (`tcp_init_mem`), which on 4 GiB is 85 KiB for each of 3,000 workers. Cgroup v2 also charges them to the limit (`memory.stat`, `sock`). This may be part of the collapse on 513 servers. Record `/proc/net/sockstat` in the next large run.
3. **Every dial asks DNS, with no cache or timeout** (`crates/net/src/connection.rs:104`), though its comment promises seconds. Kubernetes' `ndots:5` makes the advertised name (`deploy/kubernetes/cluster.yaml:65`) cost three lookups, so 1.5 million connections need 4.5 million. Each blocks one of up to 512 tokio threads.
4. **One lost keepalive packet kills an idle connection.** `crates/net/src/connection.rs:333-335` sets a user timeout far below the idle time, so the kernel allows one probe (`tcp_keepalive_timer`). Peers send pulses, so this hits idle clients.
5. **The gateway's listen backlog is 128,** where nodes have 4,096. `crates/gateway/src/lib.rs:93` takes the default of mio 1.2.6 (`TcpListener::bind`).
6. **New gateway pods get no existing callers.** Admitted connections have no greatest age (`crates/gateway/src/connections.rs:129`), and gRPC resolves again only when one closes (grpc/grpc-go, issue 1663).
7. **The pod requests four CPUs, but starts a thread for each host core,** up to 73, since it has neither a quota nor `--threads` (`deploy/kubernetes/cluster.yaml:87`, `crates/node/src/lib.rs:109`).
8. **Cgroups are read in part.** `memory.high` is ignored (`crates/node/src/machine.rs:29`), and `cores.rs` knows affinity but no CPU quota.

I found no mismatch in ephemeral ports, cgroup v1's memory limit, the rustls tunnel or the use of tonic, though I checked those mostly from memory. The wrapper of raft-rs, `crates/replica/src/consensus/engine.rs`, is unchanged since b4c82adb [C], and I saw no misuse in it.

## Libraries

They would save about 150 lines. `x509-parser` would replace finding an expiry by repeated failed verification (`crates/net/src/tls.rs:125`). `netlink-packet-sock-diag` would replace the byte offsets in `local_user.rs:40-79`, and `procfs` the parsing of `/proc`. Use `fail` for failpoints. Keep the log, the codec and the rate limiters, which must run in the simulator.
