# 0024: Security

**The problem.** One secret gave every worker the power of a node, could not be changed without a stop, and protected
only the start of a connection.

**Roles.** Client certificates or a list of users would need setting up, and keeping equal, on every node. We took tokens
that are HMACs of the secret: a node needs nothing new, and the role is one byte of the handshake. The price is that a
token cannot be revoked alone, and that without TLS its holder can pose as a node to other holders.

**Replacing the secret.** If callers proved only their first secret, it would take three passes over all machines: add,
prefer, remove. Callers try each of theirs, so it takes two.

**Strangers.** Dropping the oldest handshake when there are too many lets a quick flood push out workers. Now the host with
the most loses its oldest, and handshakes run on a thread of their own. 12,000 unfinished TLS greetings of 12 KB raised a
node's peak memory from 16 to 84 MB; with the bound on unfinished requests taken out, one read token raised it by 1.07 GB.

**What TLS costs.** `embedps bench --workers 6 --seconds 15` on a 32-core x86 machine, three alternating runs, before
(c9e5a84) and after (18ed88f):

| | server ns a row | client ns a row | median step wait, ms | p99 step wait, ms |
|---|---|---|---|---|
| before | 2,981 / 2,508 / 2,654 | 589 / 644 / 487 | 4.9 / 6.0 / 4.3 | 2,745 / failed steps / 7.5 |
| after, no TLS | 2,506 / 2,411 / 2,691 | 555 / 498 / 580 | 9.0 / 5.6 / 4.4 | 2,291 / 1,411 / failed steps |
| after, TLS | 3,868 / 3,851 / 2,685 | 1,106 / 793 / 687 | 1,817 / 7.0 / 15.8 | failed steps / 139 / 2,798 |

By the medians, TLS adds 54% to the servers' CPU and 43% to the client's, and no cost shows without it. But one run with
TLS was as cheap as one without, and eight of the nine missed the targets, with acknowledgements that stalled for about a
second or more. That also happened before the change, and we did not find its cause. So these runs give a rough size for
the CPU, and say nothing about waits or capacity. The promises held in all.

**What we guessed wrong.** The test of the flood passed with the bound on strangers taken out. It looks for the warning
that descriptors have run out, and all complaints shared one rate limit, so the flood's own hid it, as they would have
from an operator. Each complaint now has its own.
