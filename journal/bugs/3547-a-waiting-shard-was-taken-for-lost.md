# 3547: The simulator took a waiting shard for a lost one

**Found by** seed 759 of `--turnover`, and seeds 274 and 672 of `--removals`.

**Cause.** Any group that had not served for 30 s was expected in the plan of `recover`. But a shard on unproven disks now waits for the catalog, and has lost nothing.

**Fix.** Such a shard must be left out of the plan, and must serve once the catalog does, with every push.

**Still open.** In seed 759 a promotion would have given the shard a checked majority without the catalog. It took 44 s, since leaders on unproven disks promote nobody, and handed the lead to each other.
