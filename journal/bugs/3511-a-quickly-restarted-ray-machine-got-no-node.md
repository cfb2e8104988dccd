# 3511: A machine that was quickly back in Ray got no node

**Found by** the tester of clients. Two raylets of three restarted before Ray had noticed, and every pull failed.

**Cause.** The machine's folder was found while its dead self still held the address. That answer was thrown away.

**Fix.** The answer is kept until the address is free.

**Cost.** None.

**Test.** `tests/test_ray_restarts.py`.
