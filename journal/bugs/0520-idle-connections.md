# 0520: Idle connections kept the room of a burst

**How it showed.** 1,022 idle connections of a read token took an empty node to 624 MiB of 512.

**Cause.** The queues of an outbox and of its writer never shrank.

**Fix.** Both give their room back once they are empty, as other queues do.

**Cost.** They grow anew with each large burst.

**Test.** `test_idle_connections_of_a_read_token_keep_within_their_share_of_the_memory`.

**Attacked.** By reading only. Nothing was found.
