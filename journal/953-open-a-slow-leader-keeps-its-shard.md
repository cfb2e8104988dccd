# 953: Open: a leader with a very slow disk keeps its shard

**How it showed.** `embedps-sim --lasting --seed 31003091 --trace` fails with "a sound majority does not serve". n0's disk is slow for good. It loses shard 3 for that, is elected again two seconds later, and stays.
In 30 s the shard saves 4 pushes and fails 171, though both followers are sound. The run stops there, before its history is judged.

**Cause.** Not known. The leader's log still gains an entry every second or so, which may pass for progress. Why its followers do not vote it out again was not looked into.

**Fix.** None has been tried.

**Test.** `a_shard_leaves_a_leader_with_a_slow_disk_though_its_followers_were_once_slower` is expected to fail.
