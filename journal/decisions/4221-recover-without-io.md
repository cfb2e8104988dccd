# 4221: The simulator runs the loop of `recover` itself

## The problem

The simulator shared the planner and the review with `embedps recover`, but had its own loop around them. That copy restarted one
group after another, read the nodes' reports without a network, and could be interrupted only between two groups. So no seed ever ran
the turns, the second look before the orders, the waves, the second try or the wait for the groups. Those had only tests on real processes.

## Options

| Option | Verdict |
|---|---|
| Write the states out by hand, with `handle_*` and `poll_*`, as the client's core does. | Not built. The run nests surveys, turns and orders that go on side by side, so each `await` would become a variant, and the order of the steps, which is its safety argument, would no longer be readable. |
| Run tokio with a paused clock inside the simulator. | Not built. The links open sockets, and the two clocks would have to be kept in step. |
| **Keep the `async` functions, and hand them all their IO.** | Chosen. The compiler makes the state machine. |

`Recovery` is generic over `Io`: requests, the time, sleep and chance. The command gives it the real links. The simulator polls the same
future between its events, and crashes it by dropping it after a drawn number of requests. A request that was already sent may still arrive.
Three in ten of the simulator's disasters have such a crash, after which the operator runs the command again.

A connection loses nothing, and the simulated network does. So the simulator sends a request again after 200 ms, which also repeats orders.

## What it found

The copy was handed every node's map, but the command asks only the nodes that the newest map lists. A catalog that was rolled back
forgets the nodes that stay away. When they returned with another line of maps, they halted the catalog, and `recover` never heard of
their line: it asked nothing, and parked nothing. Its survey now also follows the nodes that have halted a group, and the maps that those hold.

## What went wrong

The first version failed 4 of 24 seeds of `--splits`, by a fault of the harness. Its old planner always took four seconds, and its loop
relied on that to let the workers push. The real one returns at once if every group serves.

The command also waits until the map lists the new histories, and by then the groups have begun to regrow. Two stories then missed their
moment, and the faults that are aimed at a group's only replica would have missed it silently. So only the disasters beside splits let the command
run to its end. The others end it when the last history has begun. The command now repeats an order after 50 ms, as the copy did, and not after 100.

## What is still not simulated

No seed loads a snapshot, so `--from` runs only on real processes and in one story. The simulator also has its own small `ask_shard`, in the place of the hedging caller.
