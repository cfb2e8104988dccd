# 2221: Leads go by spare CPU

> **Superseded** by [4540](4540-the-slowest-machine.md) and [4720](4720-leads-move-only-for-a-backlog.md). Leads now move for a backlog, and not for a busy CPU alone.

**Problem.** Among 39 one-core servers, shards whose leader's machine was over 84% busy had p99 acknowledgements of about 250 to 540 ms, and most others under 150.
[The rule for slow nodes](1783-less-work-for-a-slow-node.md) missed them, since the process had only a fifth of that core. Where it did act, it gave all of a node's leads to any partner, even one that was then 92% busy.

**Choice.** The measure is now the larger of the process's busy time and that of the cores it may run on. `leaders::choose` moves one lead at a time, to the partner that would be least busy with it,
and only if that is less than the leader is now. A lead counts as one more replica: nodes with none, one and two moved 57, 76 and 95 MB/s. The damper is the one that was there.

**What failed.**

- *Relief only for a node that costs more than its partners.* Machines changed speed within minutes. One that had taken all three leads was then 95% busy beside partners at 60%, and still looked cheap. Now any node gets relief if a move would help.
- *Planning from the catalog's targets alone.* After a group had voted its leader out, the plan misjudged who led, and caused one more election, which a story caught. Such nodes are now left alone.
- *A wrong guess:* that a bar of 70% failed a second story. That one failed without this change too. The bar stayed at 80%, as before.

**No gain is shown.** The rule acts, but it never ran in turn with the old one on the same machines and build. Twelve servers held 50 thousand rows a second each, before and after.
It cannot help a set whose three nodes are all slow, and [those were the limit](../measurements/2220-between-machines-again.md).

**Not done.** The groups' own rules still stand beside this function. No story in the simulator covers the cores' measure, which only unit tests do.
