# 4650: A rolled-back catalog's map is no proof of a loss

## The problem

The story `a_catalog_that_has_gone_back_splits_nothing_while_a_shard_is_silent` warned a worker of lost pushes on 3 of 101 seeds (32, 45 and 46, at 2a58d866), though nothing was lost.

In the trace of seed 32, the worker has map 8 and pushes to a child. The catalog's disks go back to before the split, and its next leader makes maps up to 9 before
it learns of the rollback and halts. The worker fetches map 9, since that is newer, and finds the child gone. The client assumed that only `recover` takes a range away, so it reported
`PushesLost`, dropped the child's claims, and sent its parts to the parent. The operator then kept the other line, with the child and all its pushes.

## Options

1. Follow the map, and put off the warning. The client would have to keep the claims of a shard that its map lacks, and its parts under way would still end in doubt.
2. Ignore every map that contradicts the client's own within one history. That also changes what a worker sees of tables and members between a rollback and `recover`, where no fault is known.
3. Ignore such a map only if it lacks a shard to which the client routes. **Chosen.**

Waiting is safe, and it ends. The client's request shows its claim, which halts that catalog. `recover` then begins a new history, whose map the client follows, with a warning if the child is really gone.
