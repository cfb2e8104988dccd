# 0112: What 200,000 seeds found

## The problem

Since the redesign the simulator had run some thousands of seeds at a time. At 6315b70, 200,000 ordinary seeds had eight failures, and 100,000
turnover seeds none. None broke a promise, but all eight were clusters that did not heal in a minute. They looked like one bug, and were three.
Entries 113 and 114 have those of the other modes.

## A follower that never caught up (four seeds)

A follower drops appends once more entries wait for its disk and rows than its share of the node's memory allows. It is meant never to get there, because it
holds back its confirmations at half the leader's window. But that window was a constant, and the share is not. Where the share was the smaller, every
window ended in a drop, a rejection and a probe. The follower got four entries in three turns, which was just the load.

Seconds until a follower that was cut off for 2 s serves again, in the worst of four seeds, giving up at 20:

| its room, and the window, in bytes | 1,040 and 3,468 | 2,000 and 8,000 | 4,000 and 16,000 | 8,000 and 16 MiB |
|---|---|---|---|---|
| before | never | never | never | 0.08 |
| the window is at most the room | 6.9 | 11.7 | never | 0.08 |
| that, and appends shrink with the room | 6.9 | 14.9 | never | 3.5 |
| **that, and a lagging follower's appends count as full ones** (kept, without the shrinking) | 6.9 | 5.8 | 3.7 | 0.08 |

The second row already passed the four seeds, which shows how little a seed proves once a change has moved its dice. The library's window counts messages, and we had
sized it by the newest entry. Shrinking the appends kept the bound more exactly, and was slower wherever one large append had done the job. Nothing changes on a node with
16 MiB of room for each replica. The story is `a_follower_with_little_room_for_entries_catches_up_under_load`.

## Two mistakes of the simulator (four seeds)

- It timed a job on rows when it was queued. A core that was slowed a hundredfold thus went on at that speed for over a minute after "all faults end". The jobs that are
  still queued then now run at full speed. Until then nothing changes. The seeds do show a weakness that we left: a replica counts an entry as applied once its rows have the job, so with
  up to a megabyte of those queued it reports itself fresh, and may be elected, while its pulls wait.
- Its fault model took a return to an old disk for a mere rollback, even if that disk's checkpoint had been deleted by an earlier fault. The replica is then lost, and with a second one
  rebooting the shard rightly refuses. The model already knew that for memory mode.

## Two more, in the next 10,000

- **A new node never joined** (`--writers --seed 40964`). It asks for the map once a period, of whoever first shows a newer one, but takes it only from its seeds. A member that had it in
  its own `--join` called at the same period, a moment before the seeds answered, and so used up every request. Seeds now have a turn of their own.
- **A refused push had been read** (`--rollbacks --seed 41536`). All three disks went back to just before a push that a pull had shown, and whose answer was still on its way. It was sent again, and
  refused because one of its tables had been dropped meanwhile. No acknowledged push was lost, and the refusal was true of the rows that remained. The oracle now lets pulls from before a rollback show such a push,
  and none after it. The guarantees say so.

## Three more, in the next 428,000

- **A node panicked as it stood for election** (seed 199239). Raft reads all entries that it takes for unapplied before it stands. It was told what is applied only once in each batch of work, and a replica in
  memory can apply, cut its log and end its recovery within one. It is now never behind the log's start.
- **Writers crawled** where five clients shared two sessions (`--writers`, seeds 26560 and 34589). [113](0113-two-seeds-of-the-writers.md) gave each session one turn, but a turn could be a single push, and every
  end of a session left the others in doubt: 42% of all pushes, in a calm story. A session now lasts for at least an election timeout, which makes that 3%. That change made 113's story fail, and so showed two holes in
  its rule. Two openings could be vetted against the same victim, so that the second ended another. And a client lost its place in line after half a second, which is less than its request may wait on a narrow link.
- **A loss seemed to go unnoticed** (`--rollbacks --seed 59777`). One node held a shard and the catalog, and only one worker knew of the lost pushes. It happened to pause for 4 s, and the run declared the rollback over
  after three. The verdict now waits until every shard has saved a push of every worker, as its comment always claimed. The worker then halts the shard.

After those changes the same seeds took other courses, and one failed (`--writers --seed 54954`). A follower that was fed from the leader's disk got one read's worth of entries a turn, which was less than the load. The window had
a rule that it grows with the majority's room, and reads now follow the same one.

## Where it ended

At e5547fe all passed: 200,000 ordinary seeds, 100,000 turnover seeds, and 64,000 each with rollbacks and with writers. Each sweep before that had found one failure in every 30,000 to 200,000 seeds, so
more seeds would probably find more.

A second reader showed that **the first fix holds only where leader and follower have the same room,** since the leader goes by its own. With twice the follower's, the story's follower did not catch up in 30 s.
The simulator gives all nodes the same queues, so no seed can show it. The follower should say its room in its status. That changes the wire, and came after the last check, so it is a known limit.
