# 0692: `status` with a read token called a sound node down

**How it showed.** While 20 other readers asked for reports, three runs in eight said that the cluster was not healthy.

**Cause.** Since [519](0519-a-reader-stopped-training.md) a node may answer `Busy`, and commands took that for silence.

**Fix.** They ask again for a map or a report, within the time that they had for one try.

**Cost.** None. Hundreds of connections that flood can still keep a report from another reader, but not from the cluster's secret or a train token.

**Test.** `test_status_with_a_read_token_calls_no_node_down_because_other_readers_ask_too`.

**Attacked.** By reading: each command that asks a node for its own map or report goes through the loop, which keeps its time limit. The catalog is asked again anyway. Nothing was found.
