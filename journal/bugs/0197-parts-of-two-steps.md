# 0197: Parts of two steps passed for one snapshot

**How it showed.** One rank missed a snapshot. A step later both tried the same folder again, without metadata. The first raised, the second succeeded, and `restore` gave rows of two steps.

**Cause.** Only the metadata tell two attempts apart, and they had a default.

**Fix.** Several parts must be given metadata, unless they name a dense half. No rule about the folder can do it instead: a second attempt looks just like a rank that is late. Nor can the shards'
logs, since parts may be cut under training. A caller that gives two steps the same metadata still says that they are one snapshot.

**Test.** `test_parts_of_two_steps_do_not_pass_for_one_snapshot`. `test_positions_that_differ_fit_only_their_own_cluster` made such a snapshot on purpose, and now gives it metadata.

**Cost.** `snapshot` with `part=` and no metadata raises `ValueError`. Such snapshots of 0.2.0 still load.

**Attacked.** Metadata that never change still mixed two steps: see [242](0242-a-second-attempt-with-the-same-metadata.md).
