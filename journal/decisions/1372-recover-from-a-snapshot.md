# 1372: Loading only the lost shards from a snapshot

**The problem.** After one replica set was destroyed, the only way back was to start its shards empty and restore all tables. That
served initial values meanwhile, and undid 30,000 saved parts on the 60 sound shards of 72.

**Options.** The first design began a new history in a replicated state, *filling*, which declined everybody but the loader until a
last entry. That needs a new field in checkpoints, a new entry, a check on every path that serves, and an answer to what a second
`recover` does with a half-filled shard. It was not built.

Instead the rows arrive before the history begins. An order already keeps a replica out of every group while it loads a checkpoint.
For `Source::Snapshot` it takes numbered parcels from the command there, between the steps `Stop` and `Begin`. Nothing is on a disk
and nothing serves until then, so any failure leaves the shard closed, and no stored format changes. `Begin` calls the roll again,
so nodes that return during a long load keep their later pushes.

**Costs.** A failed load starts its shard over. The rows cross the network once to the first replica, and are copied from there. A
shard has one parcel under way, and eight shards load at once. The speed was not measured.

**Writers.** Their positions go back with the rows, so a replay from `resume()` restores the shard to the bit, Adam's state included.
No option was needed to choose between replaying and skipping, since `forget_writer()` already skips.

**What had to be added.** A shard with nothing left used to start on the first node that answered. With rows, all the shards of a
lost set would have filled that one, so they are now spread by the nodes' memory limits.

**Tests.** `test_recover_from_snapshot.py`.
