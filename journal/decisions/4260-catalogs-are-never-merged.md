# 4260: Catalogs are never merged, and shards park what the kept one lacks

It replaces [3340](3340-two-lines-of-maps.md), and the tables' part of [3684](3684-tombstones-in-the-map.md).

## The problem

A catalog that goes back to old disks begins a second line of maps. `recover` merged the lines, with no common base: all tables of both,
the laxest lifetime, the lowest quota, and a question for each name and rate. That took about 500 lines in four files, and each new field of the map needed a new guess.
A review of `recover` found that the loads of restored tables had none. Three faults remained by design:

- A very old replica brought back a dropped table, since a merge cannot tell "dropped" from "never heard of" once the tombstone is gone.
- A shard that `recover` did not see took the new map on its return, dropped the tables that this lacked, and evicted by its lifetimes.
- A shard that had gone back with the catalog lost its pushes, and the plan did not name it. The halt proves those disks old, so it now does.

## The choice of a line

A line contains another if it holds that one's last *decision*, which is any change but one of placement. Comparing the last entries would ask after nearly
every rollback, since the old catalog moves leaders and gives nodes up as soon as it runs. So the map stores that position from level 3 on. Below it, `recover` asks.

## Who parks

| option | verdict |
|---|---|
| The command lists parked tables in the new map. | It misses the shards that it does not see, which need a second mechanism. |
| A shard shows its tables to the catalog, which parks them, and waits for that. | New messages, and the shard serves no new table meanwhile. It needs level 3, and a halted catalog cannot finalize. |
| **Each shard parks by itself, as it follows the first map of the new history.** | One pure function, `tables_for_shard`. It covers late returns, copies, checkpoints and splits, since a parked table is an ordinary one with a note. |

The note is stored as a former name with a control character, so it needs no level. The operator's rulings do, and wait for `upgrade finalize`.
The command only reserves the parked tables' last names. Without that, a job that restarts creates the name anew and trains on empty rows.

## The model

`crates/model/src/parking.rs` has one shard that may skip any maps, two IDs that both lines may give out, five changes and two runs of `recover`. The rules hold in
264,745 states, and the operator can always end every doubt. Five weaker variants fail.

## Wrong guesses

- **A tombstone seemed to be proof of a drop.** The model needed an exception for it: the kept line creates and drops a table, and the other has given that ID to its own.
  The odds are 2^-32 for a pair, but the other line may also have trained the very same table further. Parking costs one command, so no shard trusts a tombstone.
- **A table's version seemed to tell a confirmation,** with no new field. But a scheduler's `set_lr` raises it too.
- **Parking seemed enough when shards are ahead of every map,** as when all logs are lost. Two stories then told running workers that their table was dropped, with no fork at all.
  So a single line is fast-forwarded by the shards' changes, if each provably undoes nothing: a new table, or an edit from the map's own reign or of a table that is as it was created. Otherwise the shards park.
- **A note among the former names seemed private to shards.** A restore under a reserved name inherited the reservation's note, and every shard refused the restored table.
- **A map from `init` has no decision at all,** which I took for "unknown". A real cluster then asked needlessly.

## Splits

Children get the next free number, so two lines could give one number to different ranges, and no map can list both. Renumbering a child would touch every stored file.
Instead, a split now begins only while every shard has a leader. A rolled-back catalog that hears the leader of a shard from the other line halts. So it splits only if
all its shards have gone back too, and then the other line's children are orphans whose parents serve their ranges. `recover` refuses to keep that line in its place.
The price is that one closed shard holds up all splits.

## What stays

If no disk remembers an `alter`, the disks equal those of a history without it. That has no fix, and is in `docs/limits.md`.
A shard that `recover` does not see, and that has dropped a table in the other line, serves that table as new. Its log cannot tell it from one that the kept line has created since.
