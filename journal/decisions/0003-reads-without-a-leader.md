# 0003: Any replica answers pulls, on a proof that needs no leader

**Problem.** Every step touches every shard. If pulls went to leaders, one paused node would stop all workers for an
election timeout, at least 400 ms. Yet no read may be more than 200 ms behind.

**Options.**

1. Leader leases or ReadIndex: right, but both need the leader.
2. Followers serve for 200 ms after the leader's last heartbeat: they stop 200 ms into a pause, before any election ends.
   And a heartbeat that was delayed passes for a fresh one.
3. Each replica asks a majority for their commit indexes. On its own that is wrong: Raft acknowledges when only the
   leader knows of the commit, and the two followers are a majority that does not.
4. As 3, and the leader acknowledges only when a majority know of the commit.

**Choice.** 4. It adds one round of small messages to an acknowledgement, which no worker waits for. The round goes on
the control connection and needs no sync. The argument, with changes of members and restarts, opens
`replica/freshness.rs`.

An answer carries the term with the index. A follower that has that entry takes it as committed, so with the leader
paused both followers serve, and not just the one that heard last.

**What it rests on.** The time must be read before the question is sent, and after the pull has arrived. A driver that
reused a reading from before a pause would serve stale rows, so `Node` says so at its door.
