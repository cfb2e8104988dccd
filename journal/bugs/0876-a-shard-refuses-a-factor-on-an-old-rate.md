# 0876: A worker that had not heard of a rate of 0.2.0 put its factor on top

**How it showed.** [755](0755-a-rate-that-0-2-0-has-changed.md) left it open for a table that is opened from an old map. It also took no fault at all: a worker that had opened the table before `import --restore-lr` of an old export moved its rows 100 times too little.

**Cause.** Only the worker judged the rate, by what it knew when it opened the table.

**Fix.** An attached step always sends its factor, also 1. The shard's leader refuses a factor for a table with an old rate, by the tables that the push would be applied to. The refusal goes through the log as any other, and names both ways on.
The worker's own check stays, since it raises before anything is sent.

**Cost.** Four bytes for each table and shard in such a push. Where the shard refuses, the dense layers have taken their step, and the next lookup or flush raises. A shard that has yet to hear of the old rate applies the push at the first one, where the schedule counts once.

**Test.** `test_an_old_rate_is_noticed_though_the_table_was_opened_before_it` and `no_factor_comes_on_top_of_an_old_rate`. Planted: `shard-trusts-old-rate`.
`test_an_old_rate_is_noticed_though_the_nodes_map_lacks_it` was changed, since `step()` does not wait for an answer. It now takes the error from the flush too, and first waits until the shard has the rate. It also demands both ways on in the message, and a row that has not moved.

**Attacked.** By running three workers' pushes with a factor for 25 s, while the rate went from old to chosen and back some 20 times and the leader was killed every 4 s. The row had exactly the 1,768 pushes that were saved, and none of the 1,142
that were refused. The replicas agreed, also after all were killed. Only the leader judges, after it has ruled out a repeat, and the others apply its verdict. A worker that was refused goes on after `set_lr`, though its next lookup raises once more what the flush has raised.
The planted bug is caught. A second reader found the wait in the changed test an easing: with it the node's map had the rate in 40 runs of 40, and without it the shard had to refuse in 11 of 40, and did. The wait is gone again. To take the error from the flush is right.
