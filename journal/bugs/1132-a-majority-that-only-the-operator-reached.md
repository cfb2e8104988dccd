# 1132: `recover` began beside a majority that only the operator reached

**How it showed.** By reading the roll call, and then in a story. Two replicas of three could not be read, and their nodes were cut off from the third, but not from the operator. So the plan gave nobody up.
The third began a new history. The two disks read again and saved 561 pushes, which were lost when the link came back.

**Cause.** A forced order is refused if the voters that it does not give up are silent and a majority ([280](0280-a-forced-history-that-nobody-heard-of.md)). A plain one passed over all who were silent in its first round,
though the operator had just heard from them.

**Fix.** The first round has the same rule. If such voters are fewer, they are called in the second round too, and count there with those that fall silent later. No message has changed.

**Cost.** Such an order is refused after 20 s, with the advice to mend the network or stop those nodes. One beside a single such voter takes 2 s longer.
A node that the plan gives up is still taken for dead, as the operator has accepted.

**Test.** `no_history_begins_beside_a_majority_that_only_the_operator_reaches`, with both silent from the start, and with one that answers the first round. Planted: `living-majority-passed-over`.

**Changed tests.** Three stories made use of this very gap to have two replicas miss the roll call: `unreadable_replicas_that_missed_the_roll_call_learn_from_the_map`, `unreadable_replicas_that_missed_the_roll_call_learn_from_an_invitation`
and `replicas_that_an_invitation_has_retired_keep_their_pushes_for_another_recover`. Their order now gives those two nodes up, as that of an operator who is cut off from them too. Their faults, times and demands are the same.

**Attacked.** By a story, a needed `recover` was refused for ever if the plan and the chosen node went by different voters: [1133](1133-recover-was-refused-for-ever.md). Otherwise the advice helps, as a node that is stopped is given up by the next plan.
By reading, an empty node without a map answers the roll call, so a wiped majority holds nothing up. A second reader found the three changed stories as strict: the two still miss every call, and their demands are the same.
