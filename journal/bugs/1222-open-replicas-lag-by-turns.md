# 1222: Open: with a tiny log, replicas lag by turns

**How it shows.** Seed 61013287 fails with "a voter does not catch up", by default and with `--lasting`. It has five nodes, five shards and a log of 20 KB. At the end every shard has a fresh majority, and a few replicas are up to some tens of entries behind.
On 3e2e1b9 it fails only with `--lasting`.

**Cause.** Not established. The logs are at their limit, so it may be that of [1120](1120-open-logs-that-are-full-by-turns.md).

**Fix.** None was tried, for lack of time.

**Test.** `five_nodes_with_tiny_logs_are_all_fresh_at_some_time` replays the seed, and is expected to fail.
