# 5602: A split deleted rows whose push was still arriving (L124)

**Found by** the tester of histories.

**How it showed.** A shard was split while a granted push took 35 s to arrive. The push was acknowledged, and the rows of the new shards had lost their earlier value.

**Cause.** A child's leader began with no awaited pushes, and waited only 12 s for the parent's workers. Offers in the parent's line could miss those 12 s too, since they heard of the child only at their turn.

**Fix.** [5600](../decisions/5600-an-upload-belongs-to-its-connection.md). A parent that cedes also has all offers in its line made again, so their workers go to the child at once.

**Test.** `test_rows_outlive_a_split_while_their_push_arrives`.
