# 5400: How a retry of a drop, a rename or a swap is told from a new change

**Problem.** These calls go by names. After a timeout the name may stand for another table, so the same call again can drop a job's new table or swap back ([bug 5400](../bugs/5400-second-retry-of-a-drop.md)). A command has no memory at all.

| Option | Covers | Why not, or why |
|---|---|---|
| Refuse once, in the client's memory (0.5.0) | one retry on one client | The second retry did the harm. |
| Always demand an ID | everything | Every script and program would break. |
| A flag that means "anew" | | It stays in a retry loop, as `--overwrite` stayed in supervisors' commands. |
| The catalog remembers changes until their callers confirm them | all machines | It needs a request, a field of the map and `finalize`. It also cannot tell a rival's swap from a retry, and one killed command would block a name for everybody. Not built. |
| **A note on the user's disk, and calls that name their table** | one user on one machine; everywhere with an object or `--id` | Chosen. It needs no level. |

A note is locked while its client lives, so two clients' swaps still count as two. A drop's note is unlocked when its call ends, since a loop may connect anew without closing the old client. The same proved true of a swap, whose note is now unlocked too ([5432](../bugs/5432-a-new-clients-retry-swapped-back.md)).
Notes do not expire, because any limit would be a guess about the pause between retries. A client's own new table is exempt, so a nightly job that makes and drops its scratch table is not blocked by one crash.

**Cost.** One small synced write for each change. A retry on another machine, or without a writable home, is still a new change unless it names its table. Nothing was measured.
