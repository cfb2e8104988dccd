# 722: Open: former members delete a replica that they cannot read

**How it shows.** Three former members save pushes, restart, and cannot read the shard's checkpoints. They get the present map, and erase logs and checkpoints. Nothing halts. If the disks read again before the map comes, both sides halt, as they should.

**Cause.** Only a running replica [parts](435-a-former-branch-deleted-its-pushes.md). The record of one that was given up goes once the map shows a majority without it (`go_on_without`).

**Why it is open.** The record would have to show its claim without a replica. Keeping every such record would keep those of all broken disks for good. No fix was tried.

**Test.** `former_members_keep_their_pushes_while_they_cannot_read_them`, expected to fail.
