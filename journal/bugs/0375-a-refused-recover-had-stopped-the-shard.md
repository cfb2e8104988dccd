# 0375: A `recover` that was refused, since the shard "still serves", had stopped it

**How it showed.** In the simulator, two unreadable replicas came back just as a plain order arrived. The order was refused with "it still serves", and the shard was down until another `recover`. Nothing was lost.

**Cause.** The second round of [360](../decisions/0360-every-recover-retires-first.md). The two vouched for the chosen node's rows, and retired a moment later. That node was fresh for 200 ms more, and refused the order for that.

**Fix.** In the second round the chosen node does not refuse for its own sake. It lets the order wait until it serves no more, and goes on, or until the roll call has lapsed after 2 s, and refuses then.

**Test.** `an_order_that_races_a_return_is_carried_out_or_leaves_the_shard_serving`.

**Cost.** Such a refusal can come 2 s later.

**What it does not cover.** Another node's objection in the second round still refuses the order at once, as that node may have newer pushes. If a majority has retired by then, the shard needs another `recover`.

**Attacked.** A second reader had three of five come back between the rounds and save pushes, and their leader object as the rest retired. Nothing was lost, but the refusal advised `--force` ([385](0385-a-late-objection.md)).
By reading, a chosen node that leads over slow links can outlast the 2 s without a majority, and refuse in the same words. Both refusals now ask for another `recover`.
