# 0712: `--lasting` ran no `recover` after one of two voters had crashed in memory mode

**How it showed.** Seed 1519 never healed. A node was cut off beyond the grace period, and removed. Just as it returned, one of the two voters lost power, and with it the rows that it kept in memory.

**Cause.** That needs `recover`, which is the recorded cost of [480](0480-a-dead-voter-and-a-reboot.md). [583](0583-the-simulator-excused-too-much.md) allowed for it after a wipe, but not after a crash that loses as much. The list in `docs/guarantees.md` did not name it either.

**Fix.** Only the simulator and that list have changed. Such a crash is judged like the wipe: `status` must name `recover`, and it must lose nothing. All faults are dealt as before.

**Cost.** None beyond that of 480.

**Test.** That seed.

**Attacked.** A further reader read this file and the list. The excuse is for the price that 480 records, and `recover` must still lose nothing.
A reader of the code found it as strict as the wipe's, but wider than its case. Faults, the watch and its demand for service are unchanged, and `recover`'s own plan must name exactly the stuck groups.
But one flag serves the whole run: once any group may have two voters at such a crash, any stuck group may be recovered, and healing has up to 32 s more. So a group that wrongly came to need `recover` in such a run would now pass, if it lost nothing.
A flag for each group would close that. Of seeds 1500 to 1649, only 1519 ran `recover`.

**Since.** The excuse holds for each group alone: see [800](0800-an-excuse-for-each-group.md).
