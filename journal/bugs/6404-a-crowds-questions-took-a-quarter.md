# 6404: A crowd's questions about progress took a quarter of an overloaded set

**Found by** the engineer who [measured probes at a server that is behind](../decisions/6250-longer-turns-in-a-crowd.md). It came with the one rule for waiting, in 2a498096.

**How it showed.** At twice the capacity, 3,000 workers saved 66 to 75% of it, where 0.5.0 saved 93%.

**Cause.** A wait without a given timeout sent a barrier every 7.5 s. With 3,000 workers that wait for 40 s, that is up to 400 a second, beside 65 steps. We first suspected the time for which a pull is held, which was wrong.
These are single runs of `rig.py steady --load 2 --seconds 100`, side by side. The last three are one checked build with a switch.

| Questions | Goodput | Packets for a saved part |
|---|--:|--:|
| e24f8251, with a probe after 21 s | 93% | 50 |
| one in each quarter of the timeout | 73% | 63 |
| none, which fails any wait of over 30 s | 97% | 45 |
| two in the first timeout, and then one in each | 86% | 52 |

**Fix.** In a crowd, the first barrier is compared with the index of the last acknowledged push, so one question in each timeout is enough. [6411](../measurements/6411-the-rigs-targets-in-turn.md) has that build's figures.

**Cost.** A crowd's client notices a leader that answers but commits nothing up to 21 s late, in place of 8. The answer to its question has 9 s to arrive.

**Test.** `a_crowds_client_asks_once_for_each_renewal_of_its_wait`.
