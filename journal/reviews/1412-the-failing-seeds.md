# 1412: The seeds that failed beside lasting faults

Each was studied on the simulator that it failed on, since any change shifts what a seed does. None had a wrong answer or a lost push.
They are those of [1224](../bugs/1224-open-five-seeds-that-were-not-studied.md), and two later ones.

| seed | cause | what was done |
|---|---|---|
| 61039781 | A follower skipped its bounds for all appends of a leader that had not yet committed. | It skips them only for the uncommitted end of that leader's log. |
| 61044158 | The successor of a stuck leader looked slow, since it lacked an entry of the catalog. It was voted out after 30 ms, before the third voter had its log, so only the stuck one could win. | A successor may be slow for as long as its predecessor was given. |
| 61026538 | The leader's small notes reached neither follower. | The lead moves ([1410](../decisions/1410-a-link-that-is-cut-between-two-voters.md)). The seed passed with that alone. |
| 61039940 | The logs were smaller than the rows. | [1411](../decisions/1411-pushes-keep-to-the-pace-of-checkpoints.md). |
| 61028201 | A sound voter had been given up, and two of four then failed. A late announcement hid the first from the simulator. | The simulator also goes by the group's voters. |
| 61036499 | A sync of 2.1 s outlasted the faults. | The simulator waits for it before it asks for digests. |
| 61040624 | A sound voter had been given up. Of the other four, one lost its disk and one its power. That is the known limit of a group that is a voter short. | The simulator runs `recover` for that group, which must lose nothing, as it did for one voter of two. |

[1027](../bugs/1027-open-a-relay-that-loses-answers.md) needs one connection for small notes to stay dead, and real nodes replace such a one within 12 s.
Its story now does so. `--lasting` did too for a while, but passes without that, so there such a connection stays dead.

**A story with little margin.** `pushes_that_outlast_the_patience_of_any_leader_are_saved_after_a_few_elections` failed when statuses grew by a few bytes. It needs a push saved in 4 seconds of 200,
while three equally choked nodes vote each other out for slowness. The fix of 61044158 was expected to end that, and does not: over twelve seeds the range was 3 to 13 without it, and 4 to 14 with it.
So the story passes by little. The cause is that of [1195](../bugs/1195-open-two-choked-nodes-pass-a-shard-between-them.md): a node that leads nothing looks quick again after 30 s.

**New seeds.** With these fixes, 3,000 passed in each of the six modes. Of 5,000 more with `--lasting`, seed 72004062 failed, as it does on 656121a. [1410](../decisions/1410-a-link-that-is-cut-between-two-voters.md) has its cause and fix.
After that fix, 2,000 more of `--lasting` passed, and 1,000 each of `--removals` and the default mode.
