# 0047: `recover` asks the group, and a mark must be in memory

**Problem.** `recover` took every node that the operator could not reach for dead. With a withdrawn secret in the shell,
which one node still accepted, it started shards anew and empty on that node, while their three replicas served. The only
check in a server was of its own replica, and that node had none.

**Options.**

- *The serving replicas ignore the new group.* But the nodes that a right `recover` gave up look just the same when they
  return from a partition, and they must give way.
- *A check in the command.* It cannot tell a dead node from one behind a firewall.
- *The ordered node calls on the members first.* It is inside the cluster, and has its secret.

**Choice.** The last (`node/roll_call.rs`). The order is refused if a member serves, or if a node that the order gives up
answers and holds a whole replica or a checkpoint. Without the second rule, one unseen survivor would still be erased in
favour of nothing. Silence costs twenty calls, about two seconds. The command also stops at a node that turns it away,
because the ordered node may be turned away for the same reason. `--force` skips both, and puts serving groups in the plan.

What remains: a majority that is cut off from both the operator and the ordered node passes for dead.

**The mark.** `EMBEDPS_MARK_DIR` on the data volume was accepted, and one restored volume then brought its own proof. A
mark is now kept only on tmpfs or ramfs. Elsewhere the node warns and goes without one, which is safe, where refusing to
start would turn a slip into an outage.
