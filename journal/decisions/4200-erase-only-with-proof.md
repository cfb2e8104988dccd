# 4200: Erase only with proof

## The problem

Release 0.4.0 decided in nine places whether a log or a checkpoint could go, each by its own rule. A study of the losses around
`recover` traced four of them to one cause: data was erased on hearsay.

- A node was away while its shard moved, and the new members then lost their disks. It could not read its checkpoint at one start, read in the map that a
  majority went on without it, and cleared its log. All five pushes of the test were gone, after an ordinary repair.
- A damaged replica from before a `recover` lost its log in the same way.
- A removed node that could read nothing raised no alarm ([887](../bugs/0887-pushes-that-nobody-can-check.md)).
- A reign that the members had forgotten passed as held, so a replica with lost pushes took a copy.

Entry 887 had proved that the last two cannot be *decided*. It had not proved that the files must be overwritten.

## The rule

One function asks the disk to erase, and takes a proof. The proof is that somebody holds the files' last update: a member that hears a majority, or the
replica that takes their place on the same disk. Without it the files stay, `recover` can start from them, and the node raises an alarm until `embedps purge`.

| path | before | now |
|---|---|---|
| A replica hears that it is no member | It ended if its log or the map's members seemed to cover it. | It always parts, and ends on the members' answer. If they have forgotten its reign, it retires. |
| A record that was given up | It was cleared for a map with a majority, or at the log's bound. | It is parked until the members answer. |
| A checkpoint without a replica | Three rules: unlisted, spare, in doubt. | The same question. In memory mode a voter must also have a checkpoint. |
| A copy or a `recover` needs the place | It overwrote, or was barred until the operator emptied the folder. | It overwrites what its lineage holds, and sets the rest aside. |
| A voter takes a copy in place | It cleared its log unasked. | It asks first, which costs one round trip. |
| An abandoned child | It was erased for the map. | It is erased if it never opened, the owner of its range answers, and no `recover` has come between. |

Within one history the last update is the last one known to be committed. Every deposed leader has later ones, and an alarm for those would follow ordinary
failovers. Across a `recover` it is the very last, since the chosen log may have lacked acknowledged pushes.

## The model

`crates/model/src/erasure.rs` has three nodes, three pushes, one child and three faults, where a `recover` from any files or from nothing counts as one.
The rules hold in all 188,604 states, and a run without faults can always end with nothing left behind. Each of four weaker variants erases a last copy:

| without | shortest trace |
|---|---|
| asking the members | push, a member is removed, the members go back, the former member erases |
| setting aside | the same, but a copy takes its place |
| keeping an open child | the child opens and takes a push, `recover`, the abandoned child erases |
| keeping a child that is older than a `recover` | the child is filled, the parent is recovered from less, two disks are lost, the child erases |

The rule for children came from reasoning, before the model was written, and the model then confirmed that both halves are needed. It leaves out uncommitted
entries, crashes between the steps, and an unnoticed rollback of the parent of a child that is being filled. The study's own model (196,897 states) had checked the rule without children.

The simulator checks every erasure against the bytes on all disks, and ends every run by requiring that no file is left without an alarm, and that there is
no alarm unless the run had a `recover` or a rollback.

## How to set a log aside

| option | why not |
|---|---|
| Write a last checkpoint, and rename it | It is what a readable replica does. An unreadable one cannot, and its pushes are often all in the log. |
| Copy the entries | It needs room and time, and drops what the disk does not read today. |
| Keep them in the log under another shard number | It needs a new record, so it would not hold before `upgrade finalize`. |
| Leave them, and bar the copy | It was the old rule. On three nodes it stops the repair until an operator comes. |
| **Hard links, and a list of the entries' places** | Chosen. It takes no room at first, but keeps other shards' entries in the same files, up to `--log-limit`. Both recyclers of files must look at the count of links. |

I first meant to move all leftover files aside at once, and erase only from there. That is one path less, but each move of a shard would cost four syncs, and a
full disk could not drop a replica. So files are judged where they lie, and move only when their place is needed.

For the copy in place I considered deducing from the terms whether a reign could have been forgotten. That needs no message, but a child's terms and a recovered
history's defeat it, and the two nodes may have different limits.

## The alarm

It does not make `status` unhealthy. The shards are whole, and scripts that wait for health after a `recover` would hang until somebody purged.
A damaged log raises it too, which is one needless alarm for each broken disk. `purge` names the files that the operator has seen by random IDs, and spares
those of a shard that is not healthy.

## What it leaves

- Members that have gone back to just before a push which a follower holds, and does not yet know to be committed, are taken for a later leader.
- A checkpoint without its log is judged by its head. Its later pieces may hold parts of later pushes.
- A checkpoint whose head has wrong bytes is still overwritten. Nothing can load it.
- No command loads an abandoned child's rows.

**What the first full sweep found.** Six of 14,625 seeds failed. In five, a removed node held a copy of another node's checkpoint. Its replica was still a member, so the node kept the file for good, with no alarm.
Only a member on the same node now counts. The sixth destroyed three of five nodes while the catalog rebooted, which is the accepted price of waiting for half of them.
In that case alone the simulator's operator now runs `recover`, which must lose nothing.
