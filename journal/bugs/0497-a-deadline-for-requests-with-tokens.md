# 0497: With train tokens, a full link never drained

**How it showed.** Forty workers pushed 4 MiB each over 100 Mbit/s. With the secret that took 14 s. With a token at most three were saved in 50 s.

**Cause.** A token's request had 5 s, and one more for each 4 MiB, whether or not its bytes were arriving. Then it was sent again over the same full link.

**Fix.** A request ends its connection only when nothing of it has arrived for 10 s, by the rule of [495](0495-stuck-connections-between-nodes.md), and the node logs that. The rule is the same for every role and size.

**Cost.** A slow sender keeps its role's room for unfinished requests for as long as it sends. A least rate would not stop a hostile one, who could always connect again, and would end honest transfers. A worker with the secret
that is frozen for over 10 s in the middle of a request now loses its connection too, and sends again.

**Test.** `test_workers_with_train_tokens_get_their_pushes_through_a_full_link`, and `a_message_may_take_any_time_but_must_not_stand_still`.

**Attacked.** Four honest workers with train tokens pushed 10 MiB each at 700 KB/s to a node of 256 MiB. All were saved, but a fifth worker's pull of 5,000 rows waited 13 s for the role's room. That is the cost above, which was a bug ([731](0731-slow-pushes-keep-pulls-waiting.md), mended in [770](0770-slow-requests-give-way.md)).
