# 5011: Open: after a rollback past a `recover`, the next one fails every time

**Found by** checking the advice of a known issue, which was to run the command again.

**How it showed.** In the case `plain` of `test_recover_keeps_the_replica_that_its_plan_starts_from`, `recover --yes --keep catalog=NODE` failed in 7 runs of 7 with "another `embedps recover` has started it anew".
In one further run, two repeats failed alike, and left the shard stopped and the catalog halted. The same command with `--force all` then succeeded, and every row was right. The case `forced` passed in 7 runs of 7.
When [4010](4010-replicas-gave-way-to-a-map.md) was written, this was a race that showed in 5 runs of 20.

**Cause, by reading alone.** A shard on old disks is now restarted in a wave before the catalog. Its review takes the survey's map, which may be that of the discarded line.
That map names the history which the earlier `recover` began, and the plan does not replace it. With `--force all`, the shard is restarted after the catalog.

**Fix.** None was tried. The known issue now advises `--force all`.
