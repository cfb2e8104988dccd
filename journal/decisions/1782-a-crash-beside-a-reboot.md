# 1782: A crash beside a reboot still needs an operator

**Problem.** In memory mode, A stops in good order and reboots, and B crashes meanwhile. All three machines are then up, but A needs the word of B, which has lost its replica.
The shard refuses until `recover`.

**The rule tried.** B recovers under its old identity, as from an empty disk, and answers A as any recovering voter does.
It was added as one step to the exhaustive model of marks, lives and stop files, with one election, one push, one stop and one crash.

| beside the crash | states | verdict |
|---|--:|---|
| a reboot on the right disk | 8,961 | no push is lost, and the shard always serves again |
| a reboot on an older copy of the disk | 19,431 | two that lack an acknowledged push can serve, after 12 steps |

In that trace A's disk is copied with a stop file. A restarts, and A and B save a push that C lacks. A reboots on the copy, and B crashes.
Nobody can tell that from the first case. Today the shard refuses, and with the rule it would serve old rows in silence.

**Choice.** The rule is left out, since one harmed disk could then lose a push unnoticed. It would take proof that A's stop file is its last, such as a voucher that C keeps in memory.
[3606](3606-no-token-for-an-orderly-stop.md) models that.
