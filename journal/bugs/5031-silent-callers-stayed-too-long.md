# 5031: A caller's first message is due in five seconds

**Problem.** To let thousands of workers start at once, a node gave every handshake 15 s, where release 0.4.0 gave 5 s. So silent connections stayed three times as long, and the promise check's `strangers` scenarios failed.

The crowd needs the time for the node's own work, which begins with the caller's first message. That message now has 5 s, with or without TLS, and the whole handshake still has 15 s.
We did not go back to 5 s for all of it, which had lost half-done handshakes, nor ease the scenarios. A stranger that sends a well-formed first message can still stay for 15 s, and the number of strangers is bounded as before.
