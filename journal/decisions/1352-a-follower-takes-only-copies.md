# 1352: A follower takes only empty tables and recorded copies

**Problem.** The check for swapped addresses needed an earlier follower's record. At a first start there is none, so a namesake in the serving
cluster emptied the trained table. If the two had different definitions, the error advised dropping the trained one.

**Choice.** A table that has rows needs a record, or `--overwrite`. That is checked before its definition.

Three simpler rules were thought through, and not built.

- *A table with `SGD(lr=0)` is a copy.* So is every frozen table that somebody has loaded.
- *Any record of that name counts.* Records outlive their table, and would vouch for one that was dropped and then trained anew. So a record now
  carries 32 bits of a hash of the table's origin, which a restore over it keeps. The whole ID did not fit: the largest record has 127 of its 128 bytes.
  Records of earlier releases have no such tag, and count by their name.
- *Only the first record counts.* A `recover` may lose just that. Any shard's will do, and a running follower remembers what it has taken.

**What remains.** An empty table is taken without a question. If it is trained afterwards, a follower that starts over deletes those rows.
