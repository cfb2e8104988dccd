# 1721: Clones and names

**Problem.** An A/B test needs a copy of a live table, perhaps wider or with another optimizer, and then a way to promote the winner.

**A clone.** Replicas cannot copy rows as they apply an entry: while a replica is rebuilt, the two tables' pieces have different stamps.
So the caller reads a cut and assigns to a staged table. That costs the network twice, but crashes, memory and `recover` are already
handled by the code of snapshots and restores, and conversions stay out of the replicated logic.

Staging had one slot, so a clone would have ended another team's restore. A load now ends only those that share a name with it, and has
a lease of its own. Added columns start from the table's initial values, not from zeros, which two towers would never leave. The seed is kept, so IDs without a row read alike in both tables.

**A rename** changes only the catalog, since requests name tables by ID. The danger is all that goes by name. Each of these would have been silent:

| by name | without care | now |
|---|---|---|
| a restarted worker | creates the old name, and trains on empty rows | The name stays reserved until it is dropped or taken. |
| `snapshot(tables=[table])`, `torch.save` | saves the other table after a swap | Objects' names are refreshed first. |
| `recover --from` | loads each table with the other's rows, since both IDs are in the snapshot | It pairs tables by ID. |
| `follow` | goes on copying the table that has lost the name | It starts over, as after a restore. |

I weighed letting the old name lead to the renamed table. Restarts would go on, but after "users" became "users.old" a job that
is meant to start afresh would train the archive. An error names both ways out.

Two renames leave a moment without a table, in which rankers fail. So `swap=True` exchanges two names in one entry.
