# 4201: A rebooted catalog hears half of the nodes

## The problem

Three nodes that once held the catalog boot from saved disks, and hear nobody else. They agree with each other in everything, so they elect a leader, pass their
shards' probation, and serve old rows. The size of the real cluster made no difference.

No rule inside the cluster can end that. Every byte is as after a power cut from before their removal, when they must serve.

## Options

| option | what it takes to fool it | price |
|---|---|---|
| Wait for the operator after each reboot of a majority | A mistake of the operator | Every power cut needs a person. |
| Check a record in an object store | An old copy of that too | Every power cut depends on that store. |
| **Hear half of all nodes in the map** | 768 old disks of 1,536, where three sufficed | A cluster of which most stays down needs `recover`. |

The last is built. It changes nothing for up to six nodes, of which the catalog's three voters are half already.

I first built it with a strict majority. Ten tests of `recover` then failed, which give a catalog a second line by booting three of six nodes from old disks.
A strict majority proves no more than half does, since the nodes in a map change, and two majorities of different maps need not meet. It would cost one more old
disk of 1,536, and would stop a cluster that has lost exactly half of its nodes. So half is enough.

## Where the wait is

It is part of a replica's recovery, and applies only while a majority of the voters testify that their disks are unproven. That has three advantages over
a rule about standing for election, which was my first thought:

- A waiting replica does not vote either, so a former voter that never rebooted cannot be elected by two that did.
- The doubt is already stored, so a restart of the process does not end the wait.
- One voter that reboots beside two others does not wait at all.

A node counts if its map is no later than the listener's. One with a later map first passes that on, which ends former members. Every node already
announces itself to all members of the catalog, so there is no new message, and the rule holds at every level.

Machines that return with their old memory have marks, and do not recover. They, and old disks on half of the nodes, are in `docs/limits.md`.
