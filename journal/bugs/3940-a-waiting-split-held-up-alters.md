# 3940: A split that waited for a node held up every `alter` of a lifetime

**Found by** the tester of histories.

**How it showed.** A node died during a split under training. After two changes of a table's lifetime, the next waited for as long as the split did.

**Cause.** Work that stands still for 30 s [pins no table](3661-alterations-restarted-every-rebuild.md). But two things counted as the split's progress, and either alone kept the pin:
each delivery of changed rows, and each piece of the parent's routine checkpoints, of which a small shard writes one every 23 s.

**Fix.** A split counts its setbacks apart from the replica's copies and checkpoints. Its deliveries are progress during the pass, and for as long again.

| other option | why not |
|---|---|
| Count only the deliveries of the pass, and change nothing else | It was tried, and the case failed six times of six, because of the checkpoints. |
| Let the pin lapse 30 s after the pass | A large child needs longer for its checkpoints, so frequent alterations could restart it for ever. |

**Tests.** `a_split_that_waits_for_a_dead_node_lets_go_of_the_table` and `tests/test_stuck_splits.py`. `a_shard_is_split_however_often_a_table_is_altered` shows that the pin still works.

**Cost.** Each `alter` begins a new pass, so after every two of them the next can again wait for twice the pass and 30 s. One that times out meanwhile still calls the catalog overloaded.
