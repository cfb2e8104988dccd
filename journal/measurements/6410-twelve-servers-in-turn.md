# 6410: Twelve real servers, in turn with 0.5.0

## The question, written before any machine was borrowed

Do the changes to a server's cost, to the start, to a zone's return and to a rebuild gain on real machines what they gain on the rig?
The rig only sleeps for what a packet would cost. It has no stolen time, no tunnel that shares the core, and no real disk.

Twelve one-core servers are the smallest cluster that has several replica sets and three zones, and the floor's limit is measured on twelve.
Nine machines of two cores carry 1,000 workers, which is a crowd to every server. Both builds run on the same machines, in turn.
