# 5028: The losses around `recover` in 0.4.0, and five rules against them

This study was made on release 0.4.0 (41a38813), which is what "today" means below, and added to the journal later.
Its five rules were built, with the changes that their entries name: rule 1 in [4220](../decisions/4220-order-or-ask.md), rule 2 in [4200](../decisions/4200-erase-only-with-proof.md), rule 3 in [4260](../decisions/4260-catalogs-are-never-merged.md), rule 4 in [4240](../decisions/4240-a-shard-believes-only-its-own-log.md), and rule 5 in [4280](../decisions/4280-calls-carry-ids.md). [4201](../decisions/4201-a-rebooted-catalog-hears-most-nodes.md) and [4603](../decisions/4603-a-drain-for-a-reboot.md) built two further proposals.

This is about commit 41a38813. **Measured** means run, **read** means taken from code or docs, and **untried** means only proposed.

All nine listed losses and wrong answers are real. Nine more now have cases, and three of those need no lost or old disk. Five rules would end all but two of these eighteen.

## The true list (measured)

### Listed in the README

Each ran once.

| Issue | How it fails | Rule |
|---|---|---|
| Replica from before `--from` | Rows are 100, not 120. | 1 |
| Older snapshot wins | Rows are 5, not 25. | 1 |
| Forgotten `alter` | `max_rows` is 2,000 again. | limit |
| Second cluster (simulator) | An old state is served. | limit |
| Unreadable pushes (simulator) | The shard serves without them. | 2 |
| A million leaders (simulator, shortened list) | A push is given up in silence. | 2 |
| Fenced writer | The old process gets no `Fenced`. | 4 |
| Dropped table beside a cut-off shard | It opens. | 5 |
| Old drop (simulator) | The table returns. | 3 |

`os._exit(0)` also hides its lost push, and no library can change that exit code. Two cases of `docs/limits.md` fail too: a refused push is applied after `recover`, and a machine restored with its memory reads 1 for 2. These stay limits.
`test_rollback_past_a_recover.py` passed. `test_repeated_returns.py` and `test_writers_after_refills.py` fail only by refusing.

### Newly proved

Each has a case, and a control that passes. Each case failed in three runs of three, except N3, a race, which failed in six of ten.

| | What happens | Rule |
|---|---|---|
| N1 | **`restore(tables=[trial])` destroys `live`, and reports success.** The names were swapped while it waited for a push. The snapshot is another cluster's, or a dropped namesake's. | 5 |
| N2 | **The repeat of a timed-out swap takes a later release back.** | 5 |
| N3 | **`alter` returns, and a split's child applies the next push with the old setting.** It takes a slow catalog and paused nodes. Renames and drops share that wait (read). | 5 |
| N4 | A returning node cannot read its checkpoint at one start, and loses its log. The members' disks are gone, so all five pushes are. An ordinary repair suffices; the README says that it takes a `recover`. | 2 |
| N5 | After `--from`, one reboot and one more `recover` give 5 for 25. The README says that it takes two more runs. | 1 |
| N6 | A shard goes back with the catalog, and serves a restored or cloned table as zeros. `recover --force all` exits with 0 and says "LOSES NOTHING that its replicas hold". It also happens with rival maps. | 4 |
| N7 | Before `recover`, such a shard acknowledges a reused name's batch, and skips it. | 4 |
| N8 | Such a shard has lost 20 pushes. The plan does not name it, and `status` is healthy afterwards. No written promise breaks, but the catalog's halt proved those disks old. | 3 |
| N9 | An old `restored_as` makes `--from` refuse a true `--same-table`. Vouching also for the table that the error names, which is false, gives it another's rows. | 4 |

N1, N2 and N9 are in `test_names_for_tables.py`, N3 in `test_alters_beside_splits.py`, N4 in `test_last_copies.py`, N5 in `test_second_recover.py`, and the rest in `test_shards_that_follow_the_map.py`. N1 to N3 lie inside the fault model, so fix them first.

**Not reproduced:** a chunk that `Whole::take_in` drops. 96 definitions with extreme gradients kept every row through a split.
The README's other untested items are delays, checks of room, level 1 or PyTorch, and were not run.

## The design

### Root causes (read)

1. **States are ranked by a count.** `crates/admin/src/remains.rs` compares numbers of pushes. `--from` restarts that count, and a snapshot is no candidate at all.
2. **Data is erased on hearsay.** `go_on_without` trusts a map, and a forgotten reign passes as held.
3. **Two catalogs are merged with no common base.** Each new field needs a new guess, and `loads` has none.
4. **A shard's version of the tables stands for work that it has done.** But a shard reaches any version merely by reading the map.
5. **Calls name tables, and infer afterwards what they hit.**

Each turns "I cannot tell" into an answer. The rules make it a refusal.

### What others do (read)

- **etcd** restores into a new cluster ID, and strongly discourages `--force-new-cluster`.
- **TiKV** makes the operator name the failed stores, which can never restart.
- **CockroachDB**'s design writes no plan if a check fails, unless forced, and checkpoints the store before it rewrites anything.
- **Kafka**'s leader epochs let consumers detect the truncation after an unclean election.
- **TigerBeetle**'s `recover` needs a healthy cluster.

A new cluster ID for each `recover` would be simplest, but one lost shard would restart 3,000 workers.

### Five rules (untried in the product)

**1. Order, or ask.** Every replica, checkpoint, snapshot and map carries its ancestry. A contains B if A's ancestry holds B's last update. `recover` starts from the candidate that contains all others. If there is none, it changes nothing, and demands `--keep GROUP=SOURCE`. Counts are only printed.

`Lineage` already is that ancestry, and already continues through `recover`. Snapshots must store it, `--from` must continue it, and `found` must keep `last_update`. A forgotten reign means "ask". Uncommitted ends keep Raft's rule.

**2. Erase only with proof.** One function erases a replica's files. It needs an answer from live members that hold its last update. Anything else is set aside, as damaged files are. It stays a candidate, and `status` warns until the operator runs `purge`.

**3. Never merge catalogs.** The catalog follows rule 1. A table is dropped only if the chosen line provably knew it. Any other is parked: it keeps its rows, has no name, and waits for `tables adopt` or `drop`. A shard whose definitions come from another line expires and evicts nothing until the operator confirms them. After a rollback, the plan names every shard that has a majority on the same disks.

**4. A shard believes only its own log.**

- A restore or a clone logs `Loaded(table)` in each shard. A shard without that entry refuses that table, and keeps the one that it replaced.
- A writer's name gets an ID from the catalog, as a table does, and positions belong to the ID. A writer is blocked unless all shards agree on it.
- `recover` voids every holder on the shards that it restarts.
- `--from` pairs tables by ID. The operator spells out any other pair.

**5. Calls carry IDs.** A change of tables is one record with a key and the IDs that it expects. The catalog applies it once, or refuses it. A repeat resends that record. Only the catalog resolves names.

Three small patches:

- N1: pass origins to `restore`, as snapshots do since journal/bugs/4080.
- N2: `Renaming::is_done` raises whenever the holders are neither the old pair nor its reverse.
- N3: `has_grace` in `crates/replica/src/read/reads.rs` covers no table version from after the handover.

### What goes (lines counted, without tests)

| Rule | Code | Lines |
|---|---|---|
| 1 | the ranking and `may_refill` in `remains.rs` | 34 |
| 3 | `rival_maps.rs` 170, `disputes.rs` 173, `table/src/merge.rs` 61, the merge in `takeover.rs` 65, `keep_tables` 29 | 498 |
| 4 | `rewound.rs` 141, most of `tombstones.rs` 125, `loads.rs` 38, the pairing in `backup.rs` 36 | 340 |
| 5 | `renames.rs` 90, opening by shards 23, `await_down` 8 | 121 |

That is about 990 lines. I guess that 700 come in.

Seven bold entries leave the README, with two of its untested sentences. `docs/limits.md` loses three entries. `docs/recovery.md` loses `--lr`, `--name`, the table of disagreements, and most exceptions for writers.

### What must migrate

It needs a new level. `upgrade finalize` marks the present tables as loaded, and gives the present writers IDs. Manifests gain each shard's lineage; today they have only `cut_indexes`. Older snapshots need `--keep` beside any replica.

### What users notice

- After a fork, `recover` asks one question per group, even with `--yes`. After an ordinary loss of a majority it asks none.
- Named writers restart after every `recover`. Journal/bugs/3923 rejected that cost, but right answers come first.
- No worker starts while the catalog is down. Running workers go on. This withdraws a promise. That promise conflicts with drops beside a stopped shard (journal 3860).
- What is set aside can take one more copy's disk until it is purged.
- Changes on the losing line of a catalog must be made again.

### The model (measured)

[The model](../patches/5028-the-first-model.patch) explores every state of three nodes, three pushes and three runs of `recover`, or of two shards and four changes of the map.

| Check | States | Result |
|---|---|---|
| Today's ranking and erasing | 81,705 | Finds the older snapshot, N4 and N5. |
| Rules 1 and 2 | 196,897 | Holds, and never asks needlessly. |
| The same, with a rollback and two runs | 74,594 | Holds. |
| Today's shards | 359,618 | Finds the fenced writer, N6 and N7. |
| Rule 4 | 334,361 | Holds. |

The model found N5, and real processes then confirmed it. Six weaker variants fail: for example, ancestry needs reigns, and writers' IDs need the agreement of all shards.

`Loaded` holds almost by definition. Parking, rule 5, splits, uncommitted entries and crashes of the command are not modelled. Splits are the main risk: an abandoned child must be set aside too.

Build the three patches, then rules 2, 1, 4, 3 and 5. Rule 2 makes later mistakes reversible.

## The four losses "without a fix" (argued, untried)

**A second cluster: no fix from inside.** Three nodes boot from saved disks, and hear nobody else. Every byte is as after a power cut from before their removal, when they must serve.
An outside witness fixes it: a catalog whose majority has rebooted waits for the operator, or checks a record in an object store. Every power cut then depends on that witness.
A cheaper rule helps large clusters: such a catalog first hears a majority of all nodes in its map. That takes 769 old disks of 1,536, where three suffice today. Build that.

**Unreadable pushes: the silence can be fixed.** Journal/bugs/887 proves only that nobody can tell whether there were pushes. Under rule 2, that doubt keeps the files and raises an alarm, and the shard goes on. It costs one false alarm for each removed node that returns unreadable. Bytes that never read again stay lost.

**A million leaders: fixable.** The proof shows that the reign cannot be checked, but not that the replica must be overwritten. Under rule 2 it is set aside, with an alarm, and rebuilt. It costs one needless copy for a replica that has missed a million elections.

**An `alter` that nobody remembers: no fix.** The disks equal those of a history without the call, in which the old definition is right. It belongs in `docs/limits.md`. Rule 3 protects the rows of a shard that remembers and returns later.

## Outages in a fleet of 1,536 (estimated)

I assume, for each node and year, 0.04 lasting losses, 12 planned reboots, 2 unplanned ones and 2 crashes. A reboot takes 3 minutes, a rebuild 5, and the grace period 1. Failures are independent, and each node has two partners. Blurred replica sets multiply the rates of pairs by up to 16.

A pair's rate is 3,072 × rates × window.

| Outage | Rates and window | Per year |
|---|---|---|
| A reboot beside a dead node | 0.04 × 14, 2 minutes | 0.007 |
| A disk lost during a rebuild | 0.04 × 14, 7 minutes | 0.02 |
| A power cut from which a node never returns | One cut in ten years. About 1% of nodes stay down (the Copysets talk), so every cut counts. | 0.1 |
| **A crash beside a planned reboot, in memory mode** | 4 × 12, 8 minutes | **2.2** |

Remove the last. It is twenty times the next, and `docs/sizing.md` prescribes memory mode for this fleet.

**Drain before each planned reboot,** and run `drain --undo` afterwards. The shard keeps three live copies, so no safety rule changes. Measured on four nodes under pushes: without the drain, three runs of three stalled; with it, three of three counted every push.
It costs spare room and two copies for each reboot, and rules out rebooting a whole zone at once. Two unplanned crashes still meet about 0.7 times a year, which is a true loss of a majority in memory mode.

Leave the other three to `recover`. Journal/bugs/481 and 999 show how automatic remedies lose a push.
