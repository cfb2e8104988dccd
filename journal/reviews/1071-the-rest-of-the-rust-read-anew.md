# 1071: The rest of the change since 0.2.0, read by somebody new

It goes on from [927](0927-the-whole-core-read-anew.md), and looked for lost data and wrong answers first.

**Read.** The changes since 564d07e in `table`, `protocol`, `admin`, `export`, `follow`, `net`, `node`, `cli` and `local`. In `replica`: `catalog/`, `config.rs`, `io.rs`, `worker.rs`, and the node's orders, maps, relics and steward.
The files on `recover`, restores and publishing were read in whole.

**Not read.** The crates `python`, `sim` and `hostile`, the Python package and the tests. Parts of `table/pass.rs`, `table/batch.rs`, `net/life.rs` and `admin/turns.rs`, and the node's metrics.
Whether the bounds on memory and the turns in `node` are enough was not judged. No random run was made, and no real process was attacked.

**Read later, by another.** In `replica/node`: the lobby, discovery, the roll call and upkeep, in whole. Only the roll call gave cause for a story.

**Found.** [1070](../bugs/1070-a-restored-table-was-staged-again.md), and in the roll call [1132](../bugs/1132-a-majority-that-only-the-operator-reached.md).

**Earlier suspicions.** All have been followed up.

| suspicion | where it stands |
|---|---|
| `recover` applies a push that was refused | Proved and open: [283](../bugs/0283-a-refused-push-is-applied.md). It has a marked test and a line in the README. |
| A checkpoint does not name its cluster | Mended: [129](../bugs/0129-a-checkpoint-of-another-cluster.md). Those of 0.2.0 are still trusted. |
| An objection in the second round, when a majority has retired | Proved: [385](../bugs/0385-a-late-objection.md). Nothing is lost, the advice is mended, and it takes another `recover`. |
| A table is changed as the third voter of five fails | Mended: [380](../bugs/0380-three-of-five-show-what-three-hold.md) and [565](../bugs/0565-a-table-that-two-of-five-hold.md). |
| A node with only unreadable checkpoints joins another cluster | Mended: [384](../bugs/0384-unreadable-checkpoints-joined-another-cluster.md). |

**Seen by reading, and since proved and mended.**

- `recover` of the catalog did not keep a learning rate that only the shards still knew: [1130](../bugs/1130-recover-took-a-rate-back.md).
- If only some shards kept a restore's last step, what was left of the old table could keep the name: [1131](../bugs/1131-a-remnant-kept-the-name.md).
