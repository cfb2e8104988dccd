# 3606: An orderly stop leaves no token

**Problem.** A stops in order and reboots. B is dead ([481](../bugs/0481-a-reboot-before-the-dead-node-is-given-up.md)), or has crashed in memory mode ([1782](1782-a-crash-beside-a-reboot.md)). A and C have every push, and refuse until `recover`.

**The design tried.** As it stops, A leaves a token on its disk and with peers. One that still has it vouches for that disk, once. Two conditions were set: no acknowledged push may be at risk, and a restart with the mark must still do with any majority.
`model/src/stop_tokens.rs` has one push, one stop, and reboots onto the disk of that stop.

| Who keeps the token | A plain restart | Verdict |
|---|---|---|
| One peer, or both | spends it with whoever it meets. | A restarts, saves a push with B, and reboots on the disk of its stop. C vouches, and the two lack the push. |
| One peer | waits for that peer. | A and B refuse while C is down, where today they serve. |
| Both | cannot happen, since the reboot is certain. | B vouches and takes a push. C later vouches for the same disk. |
| One peer | cannot happen. | It meets both conditions. |

**Why no other rule helps, unless the reboot is certain.** Take two histories, in which C hears nothing after A's stop.

1. A stops, and reboots. B fails.
2. A stops, and its disk is copied. A restarts, and saves a push with B, as the second condition demands. A reboots on the copy. B fails.

A and C are the same to the bit in both. In memory mode the second has lost the push for good, but today it refuses, and would then answer wrongly.
A lease would let C rule out the second history for some seconds, but only by holding a plain restart up for as long.

**Choice.** Nothing is built, and the tests stay as expected failures. SIGTERM does not say whether a reboot follows, so the last row needs a new command, or a word from the service manager.
An operator who remembers to give it could as well wait until the cluster is healthy. It would also fail whenever B is the peer with the token.
