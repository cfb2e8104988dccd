# 4895: The promises after the changes for crowds, stripes and upgrades

Somebody who wrote none of the code ran the promise check on builds with overflow checks, against the real release 0.4.0 and its workers.
The machine had 32 cores and a load of 90 to 200. **No run lost an acknowledged push or gave a wrong answer.** Seven broke a promise about time.

| commit | seed | runs | held | broke | not carried out |
|---|---|--:|--:|--:|--:|
| d162c114 | 709331 | 17 | 13 | 3 | 1 |
| 7e731abf | 761794 | 86 | 82 | 4 | 0 |
| 7e731abf, more measurements of two scenarios | 761795 to 761798, 709331 | 5 | 5 | 0 | 0 |

Those are 91 scenarios, with about 875,000 reads, 414,000 pushes and 5,000 faults. No pull lacked a push that had been acknowledged more than 164 ms before it.
d162c114 lacks the changes to stripes, sockets and memory. The lone worker's turns were not merged, and nothing after 7e731abf was checked.

- **On d162c114:** `upgrade`, `-memory`, `-zones`, `-timed`, `-tree`, `-recover`, `-recover-midway` in both forms, and `-recover-old`. `crowd`, `-no-majority`, `-overloaded`, `-names` and `-names-five`. `closed-loaded`, `writers-names` and `forgotten-writers`.
- **Upgrades and crowds on 7e731abf:** `upgrade`, `-zones-memory`, `-timed-zones`, `-tree` and `-recover*`, every `crowd-*`, `tree*`, `many-sets`, `many-clients`, `sessions` and `frozen-workers`.
- **Threads and memory:** `big*`, `stalled-threads*`, `full-memory`, `full-updates`, `memory-pressure`, `nearly-full-repair`, `growth*`, `huge-push`, `wide-pushes`, `outgrown-node`, `unequal-memory`, `refusal-raises`, `small-log`, `evictions`, `greedy-tokens` and `strangers*`.
- **Zones and recovery:** `whole-job-zones`, `lost-zone`, `mixed-splits`, `mixed-recover`, `recover`, `-five`, `-behind`, `-interrupted` and `-amid-moves`, `second-fault`, `second-fault-catalog`, `closed-returns`, `closed-emptied`, `rollback`, `two-old-disks` and `catalog-rolled-back`.
- **Others:** `writers`, `forgotten-writers`, `refused-batches`, `wrong-names`, `init-again`, `teams`, `alterations`, `splits`, `snapshots-big`, `snapshot-spools`, `snapshot-tickets`, `restores`, `restore-parts`, `follow`, `chaos`, `chaos-memory`, `moves`, `repair`, `drain-and-add`, `rolling-restart`, `planned-reboots-memory`, `reboot`, `cut`, `flapping`, `hung-disk`, `no-majority` and `timeouts`.

## The failures

None was cured by a change of a limit, and only `crowd-overloaded` has an excuse in `known.py`.

**`upgrade-zones` and `upgrade-zones-memory` broke P12: an old worker's `clone_table` hung after `finalize`.** That was a known issue without a cause ([4640](4640-breaking-the-tree-the-grants-and-the-upgrade.md)).
A node that has missed the upgrade and still runs 0.4.0 gives the old client a map. The client then takes the leader's refusal for the lack of a leader, and tries until its timeout.
In a trial, 10 of 10 clones waited beside such a node, and 20 of 20 were refused within 0.2 s without one. The scenario starts both at the same moment. Both ends are code of 0.4.0.

**`strangers` and `strangers-tls` broke P45: silent connections outlived 10 s.** Since 08904279 a handshake may take 15 s, where the scenarios allow 5 s and 5 s of slack.
Six more trials all left up to 63 connections on each node, and in four others all were gone after 15.5 s. The bounds on descriptors and memory held, and SECURITY.md names no figure. Both scenarios will fail until the node's limit or theirs is changed.

**`crowd-no-majority` broke P17 in one of six runs: `push(timeout=2)` raised after 5.02 s at a hung leader.** Two of the others took 2.39 and 4.52 s, which the checker's slack covers.
It was not the machine: 495 pulls that failed in the same seconds were at most 0.14 s late. By reading, two rules add to the 4 s that python.md suggests.
A crowd's client may have to wait a period of one second before it probes. And while another shard has a line, the timeout starts again once the leader counts as silent (`stranded_since`). We did not tell them apart.

**`crowd-overloaded` broke P17 in both runs: `push(timeout=2)` returned after 7 to 15 s.** P79 allows that up to a bound, which was 11.4 s for these 285 workers, or 13.4 s with the timeout. The longest wait was 15.2 s, and failed pulls were at most 0.2 s late.
By reading, the bound counts from each shard's last answer, and not from the call. These pushes were saved, once.

**`upgrade-recover-midway` could not be carried out,** since `recover` now refuses beside old nodes, as documented. So it was replaced by two scenarios, which a second reader has yet to check.
One requires the refusal, upgrades the nodes that it names, and then makes the old checks. `upgrade-recover-old` makes them with the old command among mixed nodes. The old scenario chose a command by chance.

`upgrade-timed` held on d162c114, but its steps fell 59 s behind their schedule while the load rose from 90 to 200. Its record was not kept. With the same seed on 7e731abf, as the load fell to 24, the longest step took 46 ms.

## Python does not use the catalog's followers

`crowd-names` first held for the wrong reason: a paused follower delayed none of 2,787 openings. `client.table` and `open_tables` list the tables, and 816cb6c5 sends a list to the leader.
Only Rust's `open_table`, which `embedps bench` calls, and creations go to the voters. So the starts in [4721](../measurements/4721-the-start-and-a-lost-zone-on-many-sets.md) had a help that Python jobs lack. The documents now say so.

The scenario now makes most openings by that call. A paused follower then delayed 53 of them by a period. None of 87,363 openings was wrong, with three voters or five, through some 130 tables each.

## New scenarios

The old ones give every call a timeout, so none had met a held pull or a timeout that begins anew.

| scenario | what it showed |
|---|---|
| `crowd-names`, `crowd-names-five` | See above. |
| `crowd-overloaded` | Pulls with the default timeout waited for up to 22 s, where those with a chosen one took at most 1.5 s. Without a majority, 17 raised after 30.0 s. Its first form ended that outage before any had raised, so the second waits 75 s. |
| `forgotten-writers` | In one run, 63 jobs took one name under faults, and each batch counted once. |
| `big-lone`, `big-lone-memory` | One worker pushed to big tables on nodes with four threads. |

No scenario judges P84 to P90. The memory loan was only run by `test_several_disks.py`, and the rollbacks of a forgotten name by `test_tombstones.py` and `test_writer_ids.py`. Their 24 tests passed.

## The cases of the 39 bugs of 0.4.0

87 of 94 passed on 7e731abf. Their `user_helpers` is now `user_calls`, and the case of a forgotten `finalize` ran from 0.4.0.

| cases | why they failed |
|---|---|
| L54 and its control | They read the manifest that the Helm chart has replaced. So L54 was not checked. |
| W54, before `recover` | It opens a table while the catalog has halted, which is now refused. Its form in `test_writer_ids.py` passes. |
| W56, the replay | The harmful replay now raises. |
| H57, the first disk | The harness waits for that disk's port, which stays closed as documented. The cluster was healthy. |
| H59 and its control | `grpcio` was missing. Both pass with it. |
