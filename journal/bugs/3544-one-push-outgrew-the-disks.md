# 3544: One push outgrew the disks

**Found by** the tester who followed up the others' leads.

**How it showed.** On disks of 128 MiB, a push of 150 MiB of new rows stopped all pushes and the catalog. In memory mode such a push was acknowledged, and no node could stop.

**Cause.** Nodes said only whether their present rows were too many.

**Fix.** Each voter also says how much one push may add, and the leader compares the push's growth with that. It needs level 2.

**Tests.** `test_one_push_that_the_disks_cannot_hold_is_refused`.

**Cost.** One byte in each replica's status, or three on a nearly full disk.
