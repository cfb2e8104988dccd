# 0860: The tests of crowds compared two CPU times

**How it showed.** The tests of [502](0502-a-burst-of-three-thousand-workers.md) and [787](0787-a-burst-of-larger-parts.md) failed now and then on a busy machine. In both failures that were kept, the backlog fell, but too slowly.

**Cause.** The tests were wrong. Their bound came to this: a step in the burst takes no more CPU time than a step took some minutes before. That left no margin at all, and the same step's time varies with the machine's load.
The failure with 3,000 workers was one of 10 %. And the node's work for each second, such as probes, is shared among fewer steps when the machine is slow.

**Fix.** They count what made a waiting step dearer. The workers, shards, parts, node and burst are the same, and so are the two further steps for every three saved, up to the 8 for each worker that were the most before. The burst meets a paused node, so it piles up on any machine.

- Under a twentieth of the parts may be declined.
- The node may send one answer for each part that arrives, and those to the 1,000 questions a second that a crowd shares. So a slower machine can only make this easier.
- The copies may amount to one burst, since a stall of 10 s ends a connection.
- Every push must be saved, which was not checked before.

**Cost.** CPU that is wasted without any message is no longer noticed. And the slower the machine, the more answers can pass for those to questions.

**Test.** On a machine that was overloaded eight times they passed 5 times of 5 and 12 of 12. Each part of the two fixes was turned off in turn.

| Without | Test | Result |
|---|---|---|
| letting in by bytes (502) | larger parts | 21 to 42 % are declined |
| the same | 3,000 workers | pushes are refused |
| the least standing grant (502) | larger parts | 15 MB of answers, where 11 are allowed |
| the same | 3,000 workers | passed on a machine that was overloaded eight times, with 137 MB of answers where 124 are usual and 139 allowed. `small_pushes_need_no_offers_among_thousands_until_they_pile_up` is its test |
| the grant of two parts (787) | larger parts | 22 MB of answers, where 12 are usual and 19 allowed |
| rarer doubts of the map (787) | larger parts | passed. `a_crowd_whose_pushes_are_late_asks_for_the_map_no_more_often_than_it_probes` is its test |

**Attacked.** By reading, and one run of the test of larger parts. The old bound was wrong, and the load is the same or harder. The new tests ask more of declines, copies and saved pushes, but are not as strict in all:
the node is no longer throttled, and nothing in them would notice a waiting step that costs more CPU without a message. That is a matter of speed, which is now for benchmarks to show.
