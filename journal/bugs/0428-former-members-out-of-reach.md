# 0428: Open: former members that nobody can reach

**How it shows.** In `former-members-cut`, all three former members return on old disks, cut off from the present ones. A new job has only their addresses. It reads old rows, and what they acknowledge is lost.
Its claims then halt the present shards. `former-two-left` does it with two that return to the very marks that they left behind.

**Why no fix exists.** Take two histories:

1. A, B and C are the cluster. The power fails, and they start again. A new job connects to them.
2. A, B and C are the cluster, and their disks are saved. D, E and F replace them, and take pushes. A, B and C start on the saved disks, and no packet of D, E or F reaches them. A new job connects to them.

The disks, the memories and all messages of A, B, C and the job are the same, since the disks were saved before D, E and F existed. In the first they must serve, and in the second they must not. A longer wait only needs a longer cut.
With two, the first history is a crash of two processes while the third machine is dead. Only a witness outside the nodes could tell, which every start would then depend on.

**How far it is narrowed.** With copied marks two are no longer enough ([425](0425-a-copied-mark.md), `former-two-cut`). Those in reach are found ([426](0426-former-members-that-left-the-list.md)). Those that save nothing halt nothing ([427](0427-a-branch-without-pushes.md)).
Those that have saved pushes keep them ([435](0435-a-former-branch-deleted-its-pushes.md)).

**Test.** `former_members_that_are_cut_off_serve_nothing`, expected to fail.
