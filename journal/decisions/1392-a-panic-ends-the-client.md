# 1392: A panic ends the client

**Problem.** The core keeps the timeouts of pulls. A panic in it poisoned its lock and ended the timer's task, so a pull hung past its
timeout. A panic in a connection's task would have cut that node off in silence.

| option | verdict |
|---|---|
| Abort, as a node does | The process is the trainer's, which could still save its dense layers. |
| A second timeout around each call | Handles and prefetches have none, and it would blame the shards. |
| Close the core, or start a new one | The first runs the code that has just failed. The second lacks the sessions that make a push count once. |
| **End every call from the driver's own list** | Chosen. |

Everything that runs the core goes through one function, and every task through another. Both catch a panic. The driver notes each
push's shards, and reports those that have not acknowledged it as in doubt. If the panic comes after a push was admitted, the call
returns its handle, because a push that raises must have sent nothing.

A panic while a call copies its rows touches no shared state. It fails that call alone, as an `embedps.Error`.

The tests panic in closures and tasks that they hand to the driver, so the product has no switch for them.
