# 0075: A replica is judged by what it gains

**Problem.** A node counted as alive while it announced itself. With a full disk, a crash at every start, or no way to call it,
its replicas were never rebuilt, and one more failure stopped pushes.

**Options.**

1. *Let the node report each kind of trouble.* That is a detector for each cause, and a node that cannot be called has none.
2. *Give the whole node up when one replica stalls.* One shard whose copy cannot succeed would then empty node after node.
3. *Let each leader time the replicas that lag it and gain nothing, and move those alone.* Chosen.

**What counts.** A gain is a longer matched log, or a step further in loading, copying or the copy's checkpoint than ever before.
Mere activity would not do, since a crash loop is active. A sound replica may start over too, so two setbacks are forgiven.
The clock counts the leader's ticks, and only those in which it is fresh and commits what it has. So a fault of all nodes, or a
pause of the leader, blames nobody. A new leader starts from zero, which costs at most another grace period.

**When the node works again.** An empty node has no replica to show it by. So it must say that it has heard the catalog and
synced its writes for a grace period, in one process. That can be wrong, as with a disk that is too small, and so the time doubles
with each relapse. The flag is in the map, for `status` and for the catalog's next leader; the count of relapses is not.

**Pausing.** A pause gives up no node, and holds back balancing. Drains go on, as the operator asked for them, and so does the relief of a
full node, as pushes depend on it. So does growth after `recover`, where there is no voter to wait for.

**Left open.** A shard without pushes shows no lag, so its replica on such a node is moved only once pushes resume.
