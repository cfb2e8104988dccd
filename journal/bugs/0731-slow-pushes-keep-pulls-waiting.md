# 0731: Open at first: slow pushes of workers with tokens keep the others' pulls waiting

**How it showed.** Four workers with train tokens pushed 10 MiB each at 100 KB/s to a node of 256 MiB. A fifth worker's pull of 5,000 rows ended after its 15 s with `ShardUnavailable`. With the secret it is served.

**Cause.** The workers of a role share a node's room for unfinished requests. Since [497](0497-a-deadline-for-requests-with-tokens.md) a slow sender keeps its part for as long as it sends.

**Fix.** None: it is open. A deadline for requests would bring 497 back. Nothing else has been tried.

**Test.** `test_a_pull_does_not_wait_for_the_slow_pushes_of_others` is expected to fail with tokens, and must pass with the secret.

It has since been mended ([770](0770-slow-requests-give-way.md)).
