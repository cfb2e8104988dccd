# 0004: Exactly once, by sessions in the log

**Problem.** Gradients are not idempotent, and a client cannot tell a lost push from a lost answer.

**Options.**

- Remember each push's ID for some time. An outage longer than that lets a duplicate in.
- Keep the highest sequence number. Push 5 is then dropped if 6 overtakes it.
- A session for each client and shard that takes n + 1 only after n.

**Choice.** The last. It costs about 50 bytes a session, and gives order for free.

- A session is named by the index of the entry that opened it, and a key that the client draws. A late duplicate of the
  opening makes a new session and cannot revive an old one.
- It ends when closed, or least recently used first at a cap; never by a timer. Pushes that were sent are then reported as
  in doubt, and are not sent again under a new name.
- A refusal goes through the log and uses up its sequence number. Otherwise a retry could be applied after the client had
  been told no.
- A retry goes through the log too, without its payload. A leader that answered from its own memory might be deposed, or
  answer before a majority know of the commit (003).
- The leader declines a push that would leave a gap without logging it, so overload does not fill the log with waste.

The price is go-back-N: when one part is declined, the later ones in flight to that shard are sent again.
