# 5701: An old log of an abandoned child raised a needless alarm

**Found by** the simulator, in about two of 1,200 seeds with `--splits`, both before and after [5700](5700-rows-from-before-a-split-were-erased.md).

**How it showed.** "An abandoned child stays", in a run with no loss.

**Cause.** One node went back to an old log, which no longer went with the child's checkpoint, or outlived it. Only the checkpoint shows that a child never opened, so no answer could prove anything about the log.

I first blamed a crash between the two erasures, and ordered them. Two other seeds then failed in the same way, and their traces showed the old log. That change is gone.

**Fix.** Such a log needs no proof of its own if it has no push and does not open the child, and the checkpoint can be read or is gone. The checkpoint is judged as before.

**Test.** Seeds 34, 49, 549, 595 and 1162 with `--splits`, as of this fix. There is no story for it.

**Still open.** Seed 579 fails with the same message after a damaged checkpoint, when the split is given up during the copy. I have not traced it.
