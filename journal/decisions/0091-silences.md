# 0091: A silence is bounded, and leaves a trace

**Problem.** In one [independent check](0083-offers-of-dead-workers.md), a lone push got no answer for 60 s after all three nodes had been paused for half a second.
The nodes logged nothing, and the client said only "not done". **The cause was not found.**

| where we looked | outcome |
|---|---|
| The source, from Python to the log's thread and back | Every lost message or wake-up in the cores is mended by the client's next resend. One wait had no bound: below. |
| Real processes of that commit, in network namespaces, on one or two overloaded cores | 6,744 pauses of 2,248 clusters that were seconds old, with skews, half of them with the copy of the folders. No push took over 3 s. |
| The simulator, with one worker that waits for each push (`lulls.rs`) | 96,000 pauses of 24,000 young clusters, with skews and slow disks. Every push was answered within 5 s. |
| The kernel's log, for a node that had been killed | It no longer reached back that far. The check would not have noticed a node's death there. |

**The wait without a bound.** The client sends nothing more to a node that ignores a probe, and trusts the kernel to end a connection that leads nowhere. But the kernel does that only
if bytes go unconfirmed. If they are confirmed and never answered, the leader goes on leading, the others go on naming it, and the client waits for ever. A proxy that
is stuck does that, and so would one lost wake-up in the task of a connection. With such a proxy the old program showed the very symptoms, which proves nothing about that run.

**Choice.** The client ends a connection on which a probe has been unanswered for ten seconds while no byte has moved, and makes another. It is in the socket's driver, since
only that sees a large message trickle in. A shorter time would have thousands of workers shake hands anew with a node that is merely overloaded.

And a second case must explain itself. A node now warns when a shard has been held up for five seconds, with the reason, and a handle's `TimeoutError` says what each of the
shard's nodes last said or did. Before, a node without a majority, or with a hung disk, logged nothing at all.

**Left.** Nodes do not replace such a connection among themselves. One costs a group at most one follower, which is then [stalled](0075-stalled-replicas.md).

## Tests that failed now and then

- `test_a_token_cannot_send_a_head_that_swells` took the node's [identity](0050-identity.md) for an answer, if that came later than its proof. The tests' handshake now reads it.
- The one failure of `test_garbage_and_oversized_frames` left no output. In 1,200 runs on one busy core it failed once, before its first step: all three nodes said that the disk, which they
  shared with eight builds, did not answer, until the table's creation timed out. The old program logged nothing of that either. But other clusters on the same disk went on during the check's hang.
- A local cluster chose its ports by listening on them for a moment. Another cluster could choose the same before the nodes had started, and a child that another thread forked
  in that moment kept the listener open. The ports are now bound, without listening, for as long as the cluster lasts.
