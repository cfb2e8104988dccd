# 5701: The limits of `recover`, tried again

Issue 81 asked for a real attempt at each of these. The verdicts below are arguments, unless they name a test.

## A forgotten `alter` (K2): taken back

The chosen option cost other rows, as [5702](../bugs/5702-a-forgotten-alter-deleted-rows.md) tells.

| Suspend the lifetimes | Verdict |
|---|---|
| after every `recover` of the catalog | Needless while any shard goes on, since it would show the laxer lifetime. Every bounded table of a large cluster would grow for nothing. |
| in each shard that is restarted, by its order | It misses a shard that is closed now and loaded by a later run. |
| **in the map, if the catalog and all shards may have lost writes, or if a shard shows a laxer one** | Chosen. It needs level 4. |

It costs a small cluster that has lost two of three nodes one `tables confirm` for each bounded table, and those tables grow until then. That can end in refusals, which we prefer to a deletion.
A forced restart counts as a possible loss, since old disks look intact. Between a rollback and the `recover`, the old lifetime still applies, as no node knows of anything else.

## An unread checkpoint (K7) and the bound of parked tables (K5): fixed

See [5703](../bugs/5703-an-unread-checkpoint-went-unasked.md) and [5704](../bugs/5704-the-bound-of-parked-tables-dropped-rows.md). For K5 the proposal was to refuse the map until some tables are dropped. One team could then stop every other team's changes in a shard.
That a crash of most nodes loses pushes in memory mode is what that mode trades for its speed.

## Restores by name before level 3 (K19): narrowed

A rename or a swap that gives a table a staged name already ends the restore. What was left is a table that is created between the restore's last check and its last step.
A restore that was to replace nothing now sends the step of a clone, which gives up in that case. No test covers it, since the window is one round trip and has no failpoint.
A restore that does replace tables can still hit one that is created in that window. Level 2 has no step that names the replaced tables. Refusing such restores would take away the way back from a bad upgrade, just when it may be needed.
I had no time for repeated changes at level 2, or for the restored tables that `recover` can miss there. The `recover` of 0.4.0 is another release's program, and no change of ours reaches it.

## A rollback to just before a push (K3): stays

The proposal was to set aside an uncommitted end whenever the term that overwrites it began with a reboot of a majority. But voters that know of their reboot ask every other voter first, and keep its end.
So the loss needs a holder that they do not ask: their marks must have gone back too, or the holder is no voter of theirs. In the first case nobody knows of a reboot, so the rule would not fire. In the second it would, but also after any power cut that follows the death of a busy leader.
Syncing the commit index before the acknowledgment closes the window, with a second round of syncs in every push ([4560](../decisions/4560-the-last-losses.md)). I did not build or time it.

## An alarm beside a healthy status (K6): stays

The files cannot be judged. `status --check` could fail for them, but every `recover` that loses a push also sets files aside, and scripts that wait for that check would then stop until somebody purges. That would press operators to delete the very files.
`status` prints the alarm, and it has an alert of its own.

## Not tried

There was no time for K4, whose fix is a new command, or for K1.
