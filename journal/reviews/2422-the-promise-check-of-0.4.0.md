# 2422: The promise check of 0.4.0

All 184 scenarios ran once on 70ffda21, with seed 814661, twelve at a time on a shared machine of 32 cores. The build had overflow checks and no link-time optimization.
**180 held, and the other four broke as `known.py` says.**

| Scenario | Breaks | Limit |
|---|---|---|
| `former-members-cut`, `former-two-left` | P1, P3, P5, P12, P14, P24, P30 | Removed nodes that return on old disks can form a second cluster. That is outside the fault model, and loses acknowledged pushes. |
| `dead-and-reboot` | P12 | If a node reboots before a dead one is given up, their shards refuse. |
| `alter-beside-rebuild` | P15 | Altering a lifetime can restart every rebuild. `status` may then wrongly say that no node has room. |

Beside the other scenarios, the three [timed upgrades](2420-an-upgrade-between-two-releases.md) had longest step waits of 30, 35 and 36 ms.

## The run before it

A run on ef97e50a, with seed 344137, was stopped after 118 scenarios because two more fixes had come. 115 held, two were known breaks, and **`moves-wide` broke P12, P21, P2 and P42.** Neither fix was made for that.

With a grace period of 2 s, a node that was cut off for 2.5 s was removed from two shards. Two seconds later, just before its successor could vote, one of the two other voters was wiped.
That is the known issue "A disk that is lost while a given-up node is rebuilt makes their shards refuse". `recover` lost no acknowledged push.
It left waiting pushes in doubt, so five rows of the optimizers' tables differed from a run without faults, all on those two shards.

The scenario deals faults without waiting for health, so it can meet this issue on any seed. It stays unexcused, since an excuse would hide other outages.
