# 0101: Logging on a majority and checkpoints in turn, prototyped and removed

**Problem.** [072](0072-fewer-disk-bytes.md) ruled out the two large savings of disk bytes on paper. They deserved numbers.

**Built** in b9921bf, behind a switch, and removed in 4b52176. The first two prototypes cannot restart from their disks, so they show the most that each could gain.

- *Majority:* the third replica leaves payloads out of its log, and confirms only what is committed without it. When another voter falls silent, it writes a
  checkpoint at full speed, and counts from then on.
- *In turn:* each replica writes one checkpoint in three, and lets go of its log as if it had written all.
- *Rarer:* the log may be fifteen times the rows, in place of five.

Single runs of 1 million rows at 0.53 million a second, for 20 s, or 45 s for the last. All kept the promises, with no restart to test them.

| | disk bytes a row | most log on all nodes, GB |
|---|--:|--:|
| as it is | 892 | 4.2 |
| majority | 664 | 2.8, by arithmetic |
| in turn | 784 | 4.1 |
| rarer | 788 | 10.2 |

*Majority* also ran the standard job at 0.64 million rows a second on an idle machine, once, with the busiest node paused after 40 s.

| | majority | as it is, in [other runs](../measurements/0078-what-the-redesign-measured.md) at a lighter load |
|---|--:|--:|
| longest acknowledgement after the pause, whose target is 1,000 ms | **1,734** | 461 to 530 |
| longest step wait, whose target is 100 ms | **136** | 12 to 33 |
| longest acknowledgement after the pause's end | **1,311** | |

Before the pause its p99 acknowledgement was 203 ms, so it did not clearly meet that target either.

**Choice: none of them.**

- *Majority* saves a quarter, but a failover must first write whole shards. Those had 0.5 GB, and the largest design's have 10. A fault that now costs half a second would cost ten or more, on the disk that was
  the limit to begin with. And after a crash of its process, the third replica could not serve until it had fetched minutes of log from a peer.
- *In turn* saves an eighth, and leaves the rows whole on one disk. The loss of that minority would lose saved pushes, against promise 1.
- *Rarer* saves as much and breaks nothing, but takes three times the log and the replay at a restart. The standard job's four logs would need 150 GB. And the longer a log
  grows, the longer it writes [new blocks](0100-new-blocks.md), which are what is slow.
