# 4970: The promise check of 0.5.0

Somebody who wrote none of the code ran the promise check, the upgrades, the planted bugs, the cases of the bugs of 0.4.0 and new seeds.
The machine had 32 cores, and a load of 70 to 290.

## A link that drops large packets

`gray-worker` has become worse since 0.4.0. The link between the workers and one node drops packets of over 1,000 bytes, and each worker must have a new push saved within 40 s.

| build | longest wait in each run |
|---|---|
| 0.4.0 | 8, 8 and 9 s |
| 8e93d930 | 27 and 34 s, and over 40 s once |
| cd35156a | over 40 s in all four |
| 8e93d930 with [the patch](../patches/4970-a-whole-window-on-a-detour.patch) | 16, 16, 19 and 32 s |

The record shows one push saved every 4.3 s. By reading, each new connection succeeds, since a handshake is small. So the worker goes back to the leader, waits until that connection is given up, and has its detour only for an instant.
Since 2a58d866, a window sends a single part after a wait of over 4 s, where 0.4.0 sent all of them. The patch lifts that rule on a detour. It explains most of the difference, and we did not find the rest.

The patch was not merged. There was no time to run the stories and the seeds again, and it weakens the rule for narrow links. A better fix would keep the detour until a large message has passed on the direct way.
