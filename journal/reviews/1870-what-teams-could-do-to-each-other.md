# 1870: What teams could do to each other

A reader who wrote none of it tried the tokens, the gateway and the levels on real clusters.

## Found and fixed

**A fifth snapshot ended the first.** A replica held four cuts, whoever had taken them. Of six teams that took one each, two lost theirs.

| option | verdict |
|---|---|
| Four for each table | A team's own cuts would end the operator's backup of all tables. |
| Four for each prefix | Shards know no prefixes. |
| **Four of the same tables, and 64 in all** | Chosen. A job that keeps restarting ousts only its own cuts. Their memory was already bounded. |

**A team could not restore a snapshot from before it had a token,** since its writers' names lacked the prefix. The node now turns them into `(unlisted)`, as it did in a team's own snapshots.
That showed a second fault: `(unlisted)` stopped every new writer of the table and of its clones, and the team could not forget it. An operator could, but only for all teams at once,
which would have let the others' batches count twice. A team now forgets it in its own tables. It still does not see that name in `writers()`, and a restore of another token's snapshot does not warn of it; `resume` says what to do.

**The gateway's bound on memory ended before the answer was sent.** With a bound of 32 MiB, 250 unread answers on one connection took 584 MiB. The bytes now carry their share.
The price is that a caller who never reads can have the others told `UNAVAILABLE`.

Two smaller faults showed with a build that also speaks level 2. An old worker's restore waited 120 s for an error that was final at once. And when an old node joined
during `finalize`, the others' floors had risen while `upgrade status` said only "not yet".

Two more came from reading alone. A team could drop its table out of an operator's restore. And the gateway's one read of `/proc/net/tcp` can skip a socket.

## What held

Pulls under a read permit pass the prefix's check first, and compare the epoch. No clone, restore, rename or swap got past a quota. A team loaded its PyTorch checkpoint. Lookups through the gateway
were right 200 ms after each of eight restores. After a swap of names, five of ten were still of the former table then.
A cluster of 656121a kept its rows, rates, writers and tokens. `finalize` coped with a dead node, its return on the old program, a rolled-back disk and `recover`.

## Three changed fault tests

- **The calm start of `--upgrades` is right.** Without it, seeds 57 and 110 of 250 fail, and they also fail if the nodes keep the old release. Both lose a tenth of all packets, and nodes
  keep being held for stalled. Given calm only after a minute of that, they settled within 18 s and passed. `init` in the simulator waits in the same way.
- **The raw requests reach what they test.** A wrapper compared each epoch in the tests of hostile tokens, readers' floods and impostors with its cluster's. The 55th byte of a greeting is its claim.
- **The [test of the seal](../bugs/1840-a-test-of-the-seal-raced-the-followers-record.md) is as strict,** and fails with a follower that ignores the seal. Reading showed two more races, which no run did. A killed follower's last push could land after the record was put back. And clients
  could still show the node that was cut off a claim, for which it might halt the source later. The test now fences the one and hides the other, and still fails with that follower.
