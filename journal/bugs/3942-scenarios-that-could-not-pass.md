# 3942: Three scenarios of the judge could not pass

**Found by** the tester of histories. These are bugs of `tests/promises`, not of the product.

| how it showed | cause | fix |
|---|---|---|
| `upgrade-recover` and `upgrade-recover-midway` never reached `recover`. | They split at level 1, or under workers of 0.3.0. | They begin with four shards. `mixed-recover` still splits. |
| `Cluster.holders` raised `IndexError`. | An abandoned split leaves a gap in the shards' numbers. | It looks a shard up by its `id`. |
| `lost-zone` found no replica in a zone that was cut off, and took a demotion for a rebuild. | It counted voters, and a silent zone now has learners. | It counts members. Those of the other zones must still vote. |
| `Node.examine` blamed nodes of 64 MiB. | It counted the pages of the program's file, which the limit leaves out. | It subtracts them, as the other tests of memory do. That allows about 20 MiB more. |

**Test.** `tests/promises/check.py lost-zone upgrade-recover upgrade-recover-midway --seed 740913`.
