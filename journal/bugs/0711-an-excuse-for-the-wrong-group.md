# 0711: `--lasting` excused groups that had lost no sound voter

**How it showed.** In review of [583](0583-the-simulator-excused-too-much.md). Once a node had been given up during an outage, it excused every group of which it was no voter, even those of which it had never been one. It still did so after it had joined the faulty minority.

**Fix.** It excuses only the groups whose voter it was at that outage, and only while it is sound.

**Cost.** None.

**Test.** The first 2,000 seeds of `--lasting`.
