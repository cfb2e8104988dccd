# 6352: Former members erased the last copy of a lost child, and `recover` hid such files

**Found by** the author of [5700](../decisions/5700-heirs-vouch-for-ceded-rows.md), by reading, and by the tester of the fixes to `recover` ([5620](5620-open-recover-hides-files-from-before-a-split.md)).

**How it showed.** Two of a parent's three nodes returned on disks from before a split, and elected a leader. The third dismissed them before they had a map with the split, and they erased the rows of a child that was lost.
If such files did survive, `recover --force` did not list them once the child had been restarted without them.

**Cause.** Only a replica that was parting waited for the newer map. One that had gone its own way could not, since it would have served meanwhile. `recover` dropped an ancestor's files whenever the child had any rows.

**Fix.** Such a former member now begins to part, which stops it and keeps its rows, and then waits like any other. `recover` drops an ancestor's files only if one of the child's own sources contains them, and the alarm names the heirs.

**Tests.** The story `former_members_from_before_a_split_keep_the_rows_of_a_lost_child`, which failed before the fix, and `test_recover_names_the_files_that_have_a_childs_rows`.
With all three nodes on old disks the story had passed anyway, since those hear of the map first.

**Left open.** Maps are compared by version, so former members whose own catalog has made more changes than the real one still do not wait.
In memory mode a node that was cut off keeps only its checkpoint. To keep more, it would have to hold back the entry that cedes the range, but the child opens only once a majority have applied that. The mode promises no more than the last checkpoint once a shard's majority is gone. I built nothing for it.
