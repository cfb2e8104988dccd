# 3433: Rows expired while their granted push was arriving

**Found by** the second tester of the core.

**How it showed.** A push of 8 MB took 16 s on a narrow link. It was acknowledged, and all its rows had lost their earlier pushes.

**Cause.** The leader awaited a push for 12 s after its grant, and the client says nothing while it sends.

**Fix.** Connections tell the node while they bring large requests, and a granted push is awaited for that long. A wait that only grew with the size would let each killed worker hold expiry up for minutes. A relayed push has just that, since the leader cannot see its connection.

**Test.** `tests/test_expiry_of_arriving_pushes.py`.

**Cost.** A worker that dies after a relayed grant delays expiry by 8 s for each MiB. Links under 4 KiB/s, or 128 KiB/s through a relay, still count as cut.
