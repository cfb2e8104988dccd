# 1781: A zone is waited for, and a repair leaves room

**Problem.** Nine nodes were 64% full when a zone was cut off. The repair filled survivors to 97%, and after 3% more rows 135 of 144 shards refused pushes.
When the zone returned with its disks, everything was copied back.

**Options.**

1. *Give the zone's nodes up, but rebuild nothing.* Their voters are then removed, so a survivor can reboot. But a removed replica never rejoins, so the return costs a whole copy.
2. *Rebuild, and drop the stand-ins when memory runs out.* A group would have to shrink its target, which no other rule does. Not built.
3. *Wait without end.* A survivor that reboots needs the word of every voter, so its shards would refuse for as long as the zone is away.
4. *Wait for ten grace periods, and then repair up to 80%.* Chosen. A longer wait saves little under training, since the log reaches back only four times the rows.
   Both figures are judgement.

A zone is absent when several of its nodes are down, and those have most of its memory. So new machines that replace it end the wait, and so does a drain.
Nodes that do not return with their zone get one grace period from then.

A repair may pass 80% only as far as the shard's other nodes are full, since they would stop the rows as soon. That lets a new node replace a dead one in a full cluster.

**Wrong guesses.**

- That this exception was enough. Three full nodes give replicas to a fourth during the grace period, and are then less full than all must become. So where only three
  nodes are left of four, they still take every shard that fits.
- That not giving the nodes up was enough. The first story copied 20 replicas in the second of their return: their leaders had counted them as stalled.
  Only a node that returned from the dead was excused, and now any is that returns from a silence that long.

**Reboots by zones** need no new rule. With repairs paused, the story `a_reboot_by_zones_fails_no_call_and_moves_no_replica` passes in both durabilities.

**The simulator's bound on healing** was one grace period and 60 s, which seed 1858 then exceeded: it destroys most of a zone. The bound now has the ten grace periods
in that case alone. Nodes that are merely down or cut off do not lengthen it.
