# 3513: Strangers could use up a gateway's memory and connections

**Found by** the reviewer of the code. One connection without a token took 400 MiB by unfinished health checks, and 8,200 silent sockets kept all rankers out.

**Cause.** The gateway had its own accept loop, without the nodes' rules, and its libraries' default limits.

**Fix.** It shares `net/strangers.rs` with the nodes. Health and reflection take messages of 1 KiB, within a small room for each connection. One room for all would have let a stranger fail everybody's health checks. A stranger's socket is read no further than 32 KiB while its requests lie unread.

**Cost.** At most 1,024 channels can be open without having made a call. One connection can have 32 health checks or three reflection streams at once.

**Test.** `tests/test_gateway_bounds.py`.
