# 0881: A rate of -0 from 0.2.0 passed for the user's

**How it showed.** A schedule of the real 0.2.0 ended at -0.0, as `-(x - 1)` does. After the upgrade the rows never moved, with no error.

**Cause.** 0.2.0 took -0 for a rate, and [755](0755-a-rate-that-0-2-0-has-changed.md) read its sign as the user's mark.

**Fix.** No zero has the mark. A rate of 0 that a user sets is encoded as minus infinity, which was never valid.

**Cost.** None.

**Test.** `a_rate_keeps_its_mark_and_a_plain_float_has_none`.

**Attacked.** By running the real 0.2.0 on three nodes to rates of 0.01, 1, 0 and -0, and upgrading after a kill and after a stop. A chosen 0 then went through `status`, an export, an import, a snapshot, a restore, a restart and `verify`.
`set_lr` refuses both infinities and 1e39, so none passes for a chosen 0. Nothing was found.
