# 1783: Less work for a slow node

> **Superseded** by [4540](4540-the-slowest-machine.md) and [4720](4720-leads-move-only-for-a-backlog.md), which compare the work that nodes get done, and move it in one step.

**Problem.** Among 48 one-core servers the median was 66% busy, two were over 90%, and the p99 acknowledgement took a second. Each led its even share.
Followers vote a leader out only for a long delay, and grants keep the backlog at the workers, where no delay counts it.

`benchmarks/slow_node.sh` reproduces that: one server shares its core with a busy loop.

**Options.**

1. *Shares by measured speed, always.* Not built. A server's time is far from proportional to its rows, so one that sheds work would look ever slower.
2. *Act only on saturation, in steps.* Chosen. A node that is 80% busy, and a fifth busier than the median both in all and for its work, loses its leads.
   If that is not enough, its share of the replicas shrinks by a quarter, up to three times. A step is taken back after the node has long been no busier than the median.
   The measure is the one that the groups already use.

The catalog's rules for leaders are now one function, `leaders::choose`. The node remembers its own steps, so the map has no new field, and a restart clears them.

**Observed,** with six servers in memory mode on a shared AMD EPYC machine, and 20,000 IDs a step. These are single runs of 8 to 10 s against 656121a, whose build was better optimized,
and other changes lie between the two. They show that the rule acts, and are no measurement of its gain.

| workers | | the slow node leads | rows a second | p99 acknowledgement | steps skipped |
|--:|---|--:|--:|--:|--:|
| 52 | before | 4 | 3.53 M | 53 ms | 0 |
| | now | 0 | 3.53 M | 26 ms | 0 |
| 60 | before | 4, 4 | 2.79 M, 3.30 M | unbounded | 3,858, 2,359 |
| | now | 0, 0 | 3.13 M, 4.08 M | 1.9 s, 2.0 s | 0, 0 |

With 60 workers the acknowledgements still took seconds, and no replica had moved within the run's 28 s. The slow node's two partners then carry its leads, and probably had no time to spare either.

**Not done.** The groups' own rules, which vote a leader out for its delay or make it give way, stay beside this one. They act within a second and without the catalog,
and [each has a story that needs it](0095-what-could-go.md). A narrow link or a slow disk does not count as saturation.
