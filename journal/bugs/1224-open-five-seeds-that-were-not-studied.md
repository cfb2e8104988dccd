# 1224: Open: five failing seeds that were not studied

**How they show.** With `--lasting`, in the [last run of new seeds](../reviews/1220-the-last-checks.md). None reports a wrong answer or a lost push.

| seed | fails with |
|---|---|
| 61026538 | a sound majority does not serve |
| 61028201 | a sound majority does not serve |
| 61036499 | replicas give no digests |
| 61039781 | the log outgrows its bound |
| 61039940 | a voter does not catch up |

**Cause and fix.** Not looked for, for lack of time. They may be several bugs, known ones, or mistakes of the simulator's checks.

**Test.** `replays.rs` has each seed as an expected failure.
