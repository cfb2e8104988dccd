# 4841: What the server enforces, and what it cannot

## Millions of sections

One push of four million empty sections kept a leader with one thread from its heartbeats ([4047](../bugs/4047-a-push-of-empty-sections-unseats-its-leader.md)).

| option | verdict |
|---|---|
| Refuse empty sections | Sections of one ID cost as much. |
| Let the reading yield | A dozen places walk a batch, on the leader, on every follower and at each replay. |
| Cut the batch short, and have the leader refuse it through the log | A leader of the earlier release would apply what was left. |
| **Refuse more than 65,536 at the connection** | Chosen. A client sends one or two for each of at most 4,096 tables. Only a payload of over 1 MiB is walked for this, and no further than the bound. |

Pulls have the same bound. The refusal needs no entry, since every copy of the request gets it.

## A token that holds back expiry

This was listed as something that only the client checks. It is not: [773](../bugs/0773-open-no-protocol-tells-offers-apart.md) shows that a leader sees the same bytes from a worker whose link loses its push, and whose rows must not expire.
One more option was weighed, to ignore an offer that repeats a granted one on the same connection. A new connection for each offer defeats it. A cap on the wait would delete saved rows early, which is worse than deleting them late.
Such a token can also push zeros to every row.

So it is not fixed, and has moved to `docs/limits.md`. What was missing is that nobody could see it. Leaders now report the wait, `status` warns after a minute, and an alert fires after ten.

## A quota for a pattern

`quota 'ads.*'` bound nothing. To read the star as a pattern would give a prefix two meanings, since a table's name may hold one. The catalog's node now refuses a prefix with a star unless some table begins with it. Removing such a quota still works.

## An old node during `finalize`

Levels were compared only in the handshake. A node of the old release that had connected just before the level rose kept its connections, and its frames were dropped in silence.
Now such a frame ends its connection. The next handshake fails, and the old program logs why, as it does for any later call. The simulator has no handshakes, so it does not show this.

## A drain on stale sizes

The catalog judged a drain by the last announcements, so it refused one just after a node had freed room, or had returned with more memory.
To announce each fall at once would not cover the second case, in which the map must change too. After a refusal, the command now waits until the catalog has heard every node three times, and asks once more. A true refusal takes about two seconds longer.
