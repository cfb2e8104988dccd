# 4860: The last known wrong answers of the cluster

Entries [4560](4560-the-last-losses.md) and [4570](4570-the-last-wrong-answers.md) left three losses and five wrong answers in the known issues.
Five of the eight needed a `recover` in the middle of an upgrade.

## `recover` during an upgrade

Release 0.4.0 fences no writer on a shard that it restarts, and drops the tables that a recovered catalog lacks. A log of level 2 cannot refuse a table that the shard had dropped.
We had tried to make each node safe by itself, since a shard may return long after the command. But the command can decline to leave such a shard behind.

| Option | Verdict |
|---|---|
| A shard at level 2 follows no map that may bring a table back. | It stops all its tables until `finalize`, also when the operator has agreed to initial values, which level 2 cannot record. |
| A new kind of doubt in the table's notes, which 0.4.0 ignores. | It needs a second form of consent, and a conversion at level 3, for a case that lasts as long as one upgrade. |
| **The command refuses.** | Chosen. It restarts no shard on an old node, and the catalog only if no old node answers and no silent shard is left closed. |

The rule replaces a narrower one, which refused old nodes only when the command could see a second line of maps.
The price is that an operator who loses both the catalog and a shard before `finalize` must bring that shard back first, or give it up with `--from` or `--empty`. Running workers go on meanwhile.
The shards' own guard stays, since the command of 0.4.0 can still be used. `status` now names a member that this guard ignores.

## The catalog knows a forgotten name's ID

If all shards went back to before `forget_writer`, within the seconds in which the catalog had yet to record their progress, the name's next job had its first batches skipped.

| Option | Verdict |
|---|---|
| A tombstone voids the name's positions as each shard passes it, as 4570 proposed. | A late copy of the request, or a next job that starts before the tombstone arrives, would block a sound writer. `test_one_call_does_not_forget_the_names_next_job` has such a job. |
| The call waits until the catalog has recorded each shard's progress. | It adds seconds to every call, and a train token's word on progress must not be trusted. |
| **The tombstone has the name's next ID.** | Chosen. A shard that passes it with a lower ID has lost the forgetting, and stops the writer. Late copies and quick jobs have equal or higher IDs. |

It is the rule by which shards already compare each other, with the catalog as one more witness. A call of release 0.4.0 brings no ID, so it keeps the old behaviour.

## A child of a line that was given up

It kept serving workers that had yet to fetch the new map. Its node now declines them, and still keeps the files.

## Two entries that were no bugs

- A rollback to just before a push, whose holders crashed within four seconds, leaves the bytes of an ordinary failover. That is outside the fault model, and stays in the limits.
- A shard with 4,096 parked tables drops a table that a restore has replaced. The user had asked for just that, and all other shards have done it. The loss is the rollback's, and the shard reports it by refusing the restored table.
