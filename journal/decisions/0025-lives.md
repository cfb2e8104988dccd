# 0025: A stale mark is found out by the lives that every note carries

**Problem.** A node that returns with an old disk must catch up before it votes or answers. Two old disks did not, and
were documented edges (007, 008):

1. A node ran on another machine, and returned to the mark and the disk that it had left.
2. A rebooted disk from when its replica was the only voter knew of nobody to ask, and elected itself.

Once the simulator dealt both, 115 of 2,000 seeds failed: with stale reads, two leaders in a term, or a stuck voter.

## The stale mark

The life elsewhere had no mark, so it asked every other voter. They only have to remember that.

| option | why not |
|---|---|
| Put it in the log | After a power cut of all nodes the replica must vote before anything can be committed. |
| Witnesses keep the nonce of the last question | Nonces have no order. A late question from an earlier life would make the old disk look current again. |
| One counter for the group, or the term | A recovery that only some heard of would send a current disk into a full recovery, and a majority would no longer be enough after a crash. |
| A marked restart asks a majority first | It is another round and another state, and new members must still be told. |

**Choice.** Each recovery begins a numbered life. The replica takes one more than any witness knows, and asks again until
all have synced that. Every note carries the lives that its sender knows, which brings them to new members and recovered
ones without a rule of their own. A replica that hears of its own later life recovers, and what an earlier life says is
dropped. This is the crash vector of Michael, Ports, Sharma and Szekeres, *Recovering Shared Objects Without Stable
Storage* (2017).

A restart after a crash does nothing new. A reboot takes one more round trip and sync. A note grows by one byte, and by
about eleven for each member that has ever rebooted. The wire and the folders have a new version.

## The sole voter

With more than one replica a shard, a group has one voter only just after `recover`. Nothing proves that it has not grown
since: its learners may have been replaced, and the map may have nodes that the disk never heard of. So a sole voter
without a mark waits until it hears of its group, and `status` otherwise asks for `recover`. The price is a second
`recover` after a reboot in that short time. With `--replicas 1` it goes on by itself, as it must after a power cut.

## Two more disks from just after `recover`

A review found both, and wrote the stories. I had guessed that the danger ends with the first promotion.

- **The promotion is synced, but not that it is committed.** Back at that stale mark, the sole voter elected itself in a
  term that its later life had used. Its entries then passed for the group's, and it served rows that lacked pushes. What a
  sole voter has synced is committed, so it now takes the change as committed when it enters its group.
- **Two of five are a minority, but were once all the voters.** Rebooted on those disks, they vouched for each other. The
  asker and its witnesses must now be a majority of `--replicas`. A witness with a mark is no exception, since the mark may
  be stale. So a reboot at two voters of five costs a second `recover` too.

Three voters of five took longer: see [037](0037-bare-majorities.md). The simulator now deals both closed cases.

## What failed, and wrong guesses

- 007 says that lives have no order, since a counter on the disk may go back. It has one if the witnesses choose the number.
- 008 says that peers cannot tell of a later life that they were down for. There is no such life: it needs all of them.
- I took out the dropping of notes as needless, since every request tells the old disk before it answers. All stories
  passed. But an append can be under way from before the later life. That life helps to elect another leader, the old disk
  then confirms the append, and the deposed leader commits it. No story has that whole sequence, which takes a delay on one
  lane alone. `a_vote_from_an_earlier_life_elects_nobody` holds the rule.
- My first story for new members passed on nothing: they had heard the later life themselves. In the second they never meet it.
- `amnesia.rs` looked dead, and is not. A machine restored with its memory has had no later life. Its two tests now deal that.

Seed 15305 was the simulator's fault. Its operator now accepts the refusal to give up a node only if the node has left
the map, and otherwise requires that the node ends up dead.

Of 50,000 seeds with both faults, one failed, 30679, and that was the simulator's too. It told tables apart by pushing their
IDs. After `recover` those are above 2^20, and 19 of them no longer add up exactly in a float. It now pushes a small number
that is as distinct.

Seed 9801 was the server's. A node lost its replica, returned to a former disk, and crashed. Then an "absent" from before
arrived, the leader removed a sound voter, and the loss of one more disk left the catalog without a majority. Of a replica
that has reappeared, that word must now last for an election timeout. A peer that never heard the first "absent" still
believes a late one. That can cost a `recover`, but no right answer.

Of 200,000 seeds at 8634c07 one failed, 47759. It broke no promise, but a shard stayed down. A learner alone held the
entries after its own uncommitted promotion, two recovering voters took its log as their floor, and it could not stand.
Such a log was then no longer taken as a floor, but only in a group that had all its voters, and my first form of that rule
would have lost an entry of the catalog. [037](0037-bare-majorities.md) has the rule that replaced it.
