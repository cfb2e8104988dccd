# 5010: Procedures in the guides, rare cases in the reference, and honest known issues

**Problem.** Two thirds of the README were known issues. The changelog had 8,158 words, and its upgrade steps were one table of 43 rows. The operators' guides mixed procedures with the rules of placement and of `recover`.
A reader's review could not find what to do in them.

## What was chosen

| Question | Options | Choice |
|---|---|---|
| Where do rare cases go? | Delete them, fold them at the end of each guide, or give them reference pages | Reference pages. Each is a true limit that somebody will meet in an outage, and search finds it there. |
| Where do the steps of earlier upgrades go? | On the upgrade page, or one link away | One link away. They are 2,000 words that only a cluster from before 0.4.0 needs. |
| What about the earlier releases' lists of fixes? | Keep them, or summarize | Summarize. The journal has each bug, and the history has the lists. |
| What about a bug that no test can show? | Leave it out, give it a test that is timed, or say so | It ends with "*No test.*" `test_docs.py` requires an expected failure for every other entry. |

The procedures for starting, upgrading, growing, replacing a dead machine, splitting, draining and the plan of `recover` were run on real processes, from release 0.4.0 on.

## The ten expected failures that had passed

None of them showed a fix.

| Cases | Finding |
|---|---|
| Eight seeds of the simulator | Any change of behaviour gives a seed another course, and no commit had aimed at these bugs. The cases were removed, and their bugs stay listed. |
| Of those, the five replicas whose lost zone keeps a vote | It is open. A new test on real processes shows it without a seed. |
| Of those, the broken link that costs a voter | It did not show on real processes: not plainly, not beside a slow disk, and not with a restart of the third node. It has no test now. |
| Of those, the voter whose rows do not fit its memory | [4022](../reviews/4022-seven-failing-seeds.md) found that the judge asks too much, so it moved to the limits. |
| `forced`, after a rollback past a `recover` | `--force all` avoids the bug, and `plain` fails every time. See [5011](../bugs/5011-recover-fails-again-and-again.md). |
| Three dead connections | The test lets the worker find its detour first, and the longest wait was then 0.2 s. The simulator's story cuts all three at once, and still waits for 7 to 11 s. |

Without that first step, the real test waits 11.5 s even with one cut, since its proxy confirms every packet. So it cannot tell the bug from its own set-up.

Four other bugs got a test: a follower's copy from before `finalize`, the misleading error of a named writer of 0.4.0, a replaced StatefulSet, and a gradient that overflows. One try to block a writer just after `forget_writer` did not.
Three bugs that [4890](../reviews/4890-a-second-reading-of-the-round.md) had left open were missing from the list, and were added.

**Wrong guess.** We took "run it again" for tested advice, since the error says the same.
