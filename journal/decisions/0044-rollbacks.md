# 0044: A rollback is shown by claims, and halts the shard

> **Partly superseded** by [4220](4220-order-or-ask.md). `recover` now orders its sources by ancestry, and not by their numbers of pushes.

**Problem.** With a majority on old disks a shard served older rows, and `status` said healthy, though the client that had
pushed, the catalog or a third replica knew better. `recover` ranked its new log by the operator's wall clock.

**Choice.** Each leader draws a *reign*; acknowledgements, reports to the catalog and notes between replicas carry a *claim*
(history, term, index, reign); a leader whose log lacks a genuine one proposes `Halt`. An exhaustive model of three voters
had checked these rules. It took the place of `amnesia.rs`, which had two partial checks for the same thing.

| question | options | chosen, and why |
|---|---|---|
| where the reign lives | random jumps of the term; a table beside the log; a field of every `Position` | The field. Every comparison of positions (commits, echoes, copies, floors) then compares reigns with no new code. Jumps would have needed raft-rs's insides, and turn a tie between two candidates into a second election. |
| one term with two reigns | cut the follower's log, as the model does; halt | Halt. It takes a forgotten vote, so it never happens without a rollback, and raft-rs stays untouched. |
| the key for claims | random, in the replicated state; derived from the secret | The secret. A key in the state can be rolled back itself. The price: a claim from before a secret was withdrawn proves nothing, though it still protects its client. |
| what the catalog keeps | a list, as a client does; one claim, replaced only by a report that has checked it | One. The first contradiction halts the shard anyway. It is in the catalog's log but not in the map, so clients see no churn. |
| ranking without a clock | compare histories everywhere; keep indexes, and guard them | The guard. A new log starts 2^40 beyond all that `recover` has seen, so among histories that know each other the index still decides. Two that do not both halt. |
| the first push after `recover` | keep sessions across it; ask first; say how long ago it was | The last. A checkpoint holds parts of later pushes, so kept sessions cannot say what was applied. A push first sent within that span cannot be in the recovered state. It compares two monotonic spans, with 4% to spare. |
| table IDs | the index; a step that depends on the reign | The step, so a catalog that was rolled back cannot give a reader's ID to another table. |

**Beyond the model**, and so held only by the simulator: five replicas, changes of members, the catalog's own rollback (a map is
a claim), and the rule for the first push.

**What failed.** The new mode of the simulator (`--rollbacks`) and the old stories found these before anything landed:

- The client kept only its highest claim *for the map*, the very trap that the model names for pushes. A worker with a lost table
  then waited for ever (12 of 2,000 seeds).
- The client ignored "halted" from a history that its map called replaced. After a rollback past a `recover`, that is the
  history that runs.
- A replica that waited for the catalog sent empty echoes, so its leader no longer saw it catch up.
- A reign of 64 bits in every position and note, and the catalog's new entries on the lane for rows, broke seven stories of
  narrow links. The stories stayed. A reign is now 32 bits and counts only with its term, random IDs are no longer varints, and the
  catalog's entries take the urgent lane.

**What the independent check found** (141 scenarios on real processes, 9 failed, for four causes):

- `recover` kept the branch that held the entry for which the shard had halted. That can be the rolled-back side's first
  entry, so it erased the sound replica (6 of 14 runs). The state now counts its pushes, and the branch with the most is kept.
- A push under a claim that no secret could check any more was declined for ever. The client now ends it.
- Former members that returned together with their old catalog were checked against that, and served for a second. A catalog
  that has just started now first hears its node's seeds, for at most 2 s.
- In memory mode, a replica gave up its stop file as soon as it started, so a crash while alone lost it. It now waits for a majority.

**Wrong guess.** That a removed replica may delete itself on a leader's invitation. That leader may be the one that lost the
entries, so the replica now shows its claim first.

**Changed test.** `rebooted_disks_from_a_forgotten_recover_do_no_harm` keeps its faults. The workers' claims from the forgotten
`recover` now halt its successor once, so it runs `recover` once more, without loss, and then requires 20 s without an error.
