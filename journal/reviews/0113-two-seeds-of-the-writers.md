# 0113: Two of 32,000 seeds with writers

**Seed 25470, "batches are missing": the oracle was wrong.** A process sent batch 141, shard 0 applied it, and the process was killed before the answer.
Its successor resumed at 133, the other shard's position, and its copy of 141 ended in doubt with its session. Batches 144 to 153 were saved, rightly,
and the run ended before another resume. So 141 counted once, but no copy of it was ever acknowledged, and the run demanded that of every batch.

The run now tells the checker that a stream whose last batch is saved has all its batches saved. The last pulls must show each exactly once. That is
stricter for a batch whose every copy was refused, which used to escape the final count. But a second reader saw that it would excuse such a batch if it
had been applied, so the history must also pass as it was recorded.

**Seed 24577, "a writer does not get on": a real livelock.** Five clients shared three sessions on an overloaded shard. A session whose offer waits in
line looks the least used, so another's opening ended it. Its client learned that when its turn came, opened another, which ended the next one's, and went
to the back. With eight workers and three sessions, six saved nothing in 20 s.

| option | verdict |
|---|---|
| Count an offer as a use. | When all wait, one of them must still go. |
| Decline an opening as busy while it would end a session that waits for its first turn. | Chosen. Every session gets a turn. Alone it made a lottery of the openings, and one worker in eight still saved nothing. |
| Let the declined openings in in the order in which they came. | Chosen too. The leader keeps up to 256 keys, each while its client goes on trying. The worst served worker saved 16 pushes, and the best 74. |

Both act only when an opening would end a session. Neither is a rule of safety, and the wire and the log are as they were. A session that has had a turn can
still end while it waits for the next, and leaves those pushes in doubt, so a shard should still have more sessions than live workers.
