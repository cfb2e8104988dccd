# 1133: `recover` was refused for ever, for nodes that its plan did not know to give up

**How it showed.** In an attack on [1132](1132-a-majority-that-only-the-operator-reached.md), by a story. Three nodes of five were dead. A first `recover` began a history on a lagging replica, which lost its power before any map had heard of that.
Then a replica with more pushes came back. A second `recover` chose it, and was never carried out. The refusal advises to stop the three nodes, which were dead already. A forced order is refused by the same rule.

**Cause.** The plan gave up the silent voters of the newest members, which were the one of the new history. The chosen node went by the old five, and took those that were not given up for reached by the operator.

**Fix.** If the chosen node's voters that are silent and not given up are a majority, the plan gives them up too, and names them. No other plan has changed, and no message.

**Cost.** None.

**Test.** `a_second_recover_gives_up_the_dead_that_only_its_chosen_node_counts_on` and `the_silent_majority_that_the_chosen_node_knows_is_given_up`. Both fail without the fix.

**Attacked.** By reading only. It gives up only nodes that the operator does not reach, and the plan names them before it asks. Nothing was found.
