# 4952: A member that had missed the upgrade failed restores and clones

The promise check's `upgrade-absentee` starts one member with 0.4.0 after `finalize`. All 19 clones and restores failed, with an error that asked for `finalize`.

A request that a node cannot decode is refused in that node's place, and the caller took that refusal for the shard's verdict.
That is right for a request that may come too early. But `MarkLoaded` and `CutOrigin` are sent only once level 3 is active, so their refusal says something about that voter alone.
The caller now goes on to the next voter, and the scenario held in one run of one.
