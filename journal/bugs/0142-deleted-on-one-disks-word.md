# 0142: `recover` had the other replicas deleted before it had a second

**How it showed.** `recover --force` runs on a sound shard, and the chosen node is lost before its first copy ends. The next plan says "EMPTY: no
replica and no checkpoint is left", though two other disks had held every row and were never harmed.

**Cause.** A replica deleted its log and its checkpoint on hearing of any newer members that lack it, and a node deleted a checkpoint if the map
showed no place for it. Within a history, such members have a majority behind them. The first members of a new one are a single disk.

**Fix.** Both need members with a majority of the full count as voters. Short of that a whole replica *retires* (`group/retirement.rs`): it falls silent,
applies its whole log, writes a checkpoint, and only then gives up its log. The catalog's applies only what is committed. That it retires is saved, as a new
`Origin`, so that two which restart do not serve the old history. Keeping the log instead would pin the node's log for all other shards.

A node has one checkpoint for each shard, so a finished copy of the new history takes its place. Of five replicas, the first such copy makes two and not
three, so it spares a checkpoint that has more pushes ([310](0310-the-first-copy-of-five.md)).

The test also showed that the next `recover` could fail, once, with "it has been recovered since this plan was made". The catalog's log held
the lost history uncommitted, and recovering the catalog put it into the map after the plan was drawn. Such members are now left out. Nor does the catalog
record a claim of a history that cannot save anything yet, which would halt the next one.

**Tests.** `test_recover_keeps_the_other_replicas_rows_until_it_has_a_second`, and the stories of `retirement.rs`.

**Cost.** A node that held a replica begins its copy only after that checkpoint, so pushes wait that much longer, and its disk needs room for it. Folders of 0.2.0
still load. One that is saved while a replica retires does not load in 0.2.0.

**Attacked.** A second reader started five replicas anew from one that lagged, which lost pushes ([310](0310-the-first-copy-of-five.md)), and had replicas retire
on full disks, which `status` hid ([312](0312-no-room-to-retire.md)). An order that names a replica which is still retiring is carried out, and loses nothing.
