# 1810: Shards own ranges, and requests name them

## The problem

An ID's shard was `hash × N >> 64`, so a shard's number was also its range, and no shard could be split without renumbering the rest.
Reading the code showed two more traps for a split. A pull's IDs were never checked against its shard, so a client with an old map would
get initial values. And a push with a foreign ID was *refused*, which uses up its sequence number and would drop it.

## Finding the owner

The map now has each shard's tenure: it owns a range, is pending for the upper end of a parent's, or was abandoned. Ranges that do not tile
the hashes can be neither built nor decoded. `cargo run --release -p embedps-protocol --example routing_cost` gave these in three runs, in
nanoseconds an ID with the hash, for 8,192 shards. The machine was a busy AMD EPYC, and the build had overflow checks and no LTO.

| ranges | method | ns |
|---|---|---|
| even | the multiplication, as before | 1.4, 1.4, 1.4 |
| 6,000, of which random ones were halved | a table of the leading bits, one step without a branch, and rarely a binary search | 4.6, 5.0, 4.7 |
| 500, likewise | the same | 6.2, 6.6, 6.4 |

The multiplication stays for clusters that were never split. It also shows that they route as they did. A plain binary search was not measured.

## The epoch

My first design was a counter for each shard. The model of the split ruled that out: after `recover` has taken the catalog back, one count can
name two ranges. So the epoch is a hash of the bounds, compared for equality. It costs eight bytes a request, and needs no storage.
A decline carries the shard's own epoch, from which a worker that knows of the pending split can route anew while the catalog is down.

The epoch is in the request's envelope, and not in each kind of request. It stays with the asker, so it is checked when a held pull is served, and when a
queued push leaves the line.

## Old maps

Postcard has no field tags, and logs and checkpoints hold whole maps. A second struct for each old format would have reached into every record that
holds one. But the map had a `bool`, and an enum's first two variants have the same bytes. A third variant lists the additions.

## Left for the split

A replica still takes its range from its node's map (`View::range`), where it must come from the log. A client keeps the epochs of its first map,
since it cannot yet divide parts that are under way. After a split it would be declined, and never answered wrongly.
