# 4720: In a crowd, leads move only for a backlog, and come back quickly

## The problem, and how we knew

On [real machines](../measurements/4620-overload-on-real-machines.md), [relief](4540-the-slowest-machine.md) gave one of three saturated nodes two leads, and a backlog then grew for good.
The rig had never shown that, since its machines were exactly equal. With `sets.py --drift 0.15`, which lets each speed wander, it did in two runs of two.
A node was slow for ten seconds and lost its lead. It was then quick again, 75% busy and refusing pulls, while both partners stayed at 100% with 4 s of backlog for a minute.

A first fix then ran on 153 virtual machines. In five runs it still marked 167 nodes as slow, and the two worst sets under 3,000 workers were those with uneven leads left from the run before.

## The causes

1. **A busy share says little about a machine's speed.** A node that led nothing and served no pulls showed 78 to 86%, and 60% with hardly any load. Its set saved 162 to 210 parts a second with even leads, and 91 to 130 without them.
   Most of a node's time goes into turns and packets that do not shrink with its leads. In the rig a follower is 75% busy where an even node is 93%.
2. **So a node without leads always seems dear,** and the rule for their return, which compared costs, never fired.
3. **A node with a backlog seems up to a third dearer than its equals,** which was enough to pass a lead to a partner that was 95% busy.
4. **Each announcement held the busy share of one second,** beside the rows of five.

## The rule

| part | what it is for |
|---|---|
| Among 125 clients or more, a lead moves only while the node's backlog is over half a second, for three samples and four seconds. | Most of the 167. Pulls leave a busy node by themselves. |
| The heir must have time to spare at the set's full pace, or be far quicker, or be under 85% busy while the leader's workers wait. | Saturated sets. |
| A lead returns after 8 s if its heir stays behind and the first node is under 90% busy, or if the load is gone. That time doubles with each relapse, and an hour of quiet forgives one. | A wrong guess costs two elections and no more. |
| Time in which a backlog shrinks quickly counts for nothing. | Dips and starts. |
| No work is taken from a set for a minute after hundreds of clients have connected. Leads may still return. | The start of a job. |
| A set with a relieved member takes no shard from another. | One such set came to lead three shards on one node. |
| A busy set that carries under half the usual loses shards without a backlog. | Forty workers that wait for their pulls had kept a slow set's shards there for 85 s in one run. |

Only the first fix has run on real machines. It had the second and fourth parts, the mean busy share, and the third with a bar of 80%.

## Figures

**None of these is a claim of speed.** They are single runs of the checked build, on a machine with four to eight runnable threads for each core. No quiet machine was free. No step failed in any.

| case | before | now |
|---|---|---|
| 85% load, speeds that drift, 180 s | 83 and 83%, three elections each | 84%, one election (first fix) |
| 70% load, one member at half speed | 69% in three quiet runs ([4660](../measurements/4660-the-overload-targets-measured.md)) | **64 and 66%**, and 32% while the real cores starved all three nodes |
| one of four sets at half speed, 48 shards | 73 to 76% of the sum in quiet runs, and shards moved after 45 to 50 s | shards moved after 70 s in one run, and not within 100 s in a starved one; the share was not measured |

The slow member got its lead back once in each of the two runs, which cost ten seconds at 19 and 24%. It had reported under 90% while its virtual core was 90 to 100% busy.
We accept that, since the times between trials double, and real machines lost far more by leads that stayed away. The target of 80% for a slow set is still not shown.

## What failed, and wrong guesses

- We began with the rule of 4620, that a lead returns as soon as its heir is behind. A member at half speed leaves its heir behind too, so that would pass the lead to and fro.
- With a bar of 85% and a noisy host, a member at half speed got its lead back once. That run saved 52% where 70% was offered. The bar of 90% is looser still, since real followers show 86%. A wrong trial is the price.
- Asking for a far quicker heir in all saturated cases kept that slow leader for 35 s. By its busy share it seemed only a third slower.
- A shrinking backlog at first counted as health. A slow set's backlog also shrinks when the workers' windows fill, and a story's set kept its shards. For shards it now counts only while the set gets the usual done.
- An heir that fell behind passed its second lead to the third member before the first could get it back.

## What remains

The groups themselves voted out 63 leaders as much slower in those five runs, and relief still keeps such a lead away until one of the rules above returns it.
No set is judged while a member is away, so during a zone's outage the slower of two survivors may lead two shards.
