# 2520: Another client's push ended a waiting client's hold on expiry

**How it showed.** In [2360](2360-two-stories-that-relied-on-luck.md), one stray push entered the log just after a client's offer. The shard then took no push for 5 s, aged all the same, and the client's row expired.

**Cause.** The hold was one timestamp for all clients ([1691](../decisions/1691-rows-age-while-pushes-get-through.md)), and any push cleared it. The same went for the hold after an election.

**Fix.** The leader awaits each session until the very push that it turned away is in the log, or for 12 s. A new leader awaits every session that has not pushed to it yet.
Meanwhile only the seconds in which some push enters the log are counted.

| option | verdict |
|---|---|
| Count no second while a client is awaited. | One stuck client stops a busy shard's expiry for good, which 1691 removed. |
| Keep only the rows of the waiting push. | An offer names no rows, and a declined push cannot enter the log. |
| **Count only the seconds with a push.** | Chosen. A busy shard ages as before. |

**Cost.** On a shard that saves less than a push a second, an election or a client that dies after an offer makes expiry up to 12 s later. The guarantee on lateness now names that rate.
A client whose pushes fail for a whole lifetime, while others' are saved in each second, still keeps no row.

**Tests.** The story of 2360 has its first setup back. `a_row_outlives_the_pause_of_a_declined_client_though_another_pushes_once` sets the case up on purpose, and its twin does so after an election.
