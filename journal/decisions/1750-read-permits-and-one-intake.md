# 1750: Pulls bypass the deciding thread, and requests need one permit

**Problem.** A pull went from its connection to the driver, to the rows, back to the driver, and then to the connection. On its way in, each request
passed up to five of seven semaphores. The driver also read every value of a relayed push, and hashed every pushed ID. With small parts it had 39% of a server's CPU, so it would be
full before three cores were.

## Read permits

A replica that is being read gives its driver a copy of what it would judge a pull by: the end of its lease, the applied position, the epoch and the tables.
A connection checks a pull against that, takes room for the answer, and gathers the rows itself if the shard is idle. Anything unusual takes the old path, so a permit never declines.

The hard part was order. Other threads use a permit while the driver is half way through a poll's outputs. Sending a withdrawal down the line *with* the jobs
leaves a gap between a reset of the rows and that withdrawal. So withdrawals go ahead of all of a poll's outputs, and new permits behind them all.
Three voters of five get no permit, since there a row may be applied and not yet be shown. For the same reason, a waiting pull is not put off behind later pushes once its permit is gone.

The state's tables are now shared with the permit, so changing them copies them. An idle replica has no permit, and does not pay that.

The simulator and the attacks of `hostile` run the same check, with the permits of the last poll, however old.
At first the simulator put its own answers ahead of the node's. That changed nothing but the order of its dice, and the story of a node that loses half its CPU failed.
It does so in 3 of 24 runs over twelve seeds, with permits or without: a starved leader that just keeps up is voted out by chance, many seconds later. Doubling the margin in `slow_leader` passed 13 of 13,
and was left to the work on the choice of leaders. The simulator now keeps the order of the inputs.

## One permit

All the small requests that one read brings share one permit and one message to the driver. Permits come from four lanes: small and large, for read tokens and for all others.
They replace the turns, middling turns, readers' turns, two kinds of places, the pass and the inbox's room. A request that does not fit in its connection's buffer still
needs its role's room and the process's memory while it arrives. Those bound slow senders, which a permit must not wait for.

A permit that lasts until the answer is written was considered, and dropped: one stalled shard would hold them all.

**One ledger for memory was not built.** The shares of `limits.rs` still add up to more than the slack, and the gauge of resident memory still makes up for it.

## What it gains

By itself, in one pair of runs of small steps on a busy machine, a row cost 4,703 ns against 5,126. [1751](../measurements/1751-where-a-small-step-goes.md) and [1752](../measurements/1752-large-servers.md) have the figures of a quiet one.
