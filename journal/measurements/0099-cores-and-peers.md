# 0099: Cores, one shard and the peers

All on an idle virtual Zen 3 of 32 cores, in memory, with 3ee8d07 and 6f8f49a. That CPU lacks AVX-512, so the prototype's loops were given 256-bit vectors.

**The peers,** on four server cores, in turn, for 3 s each (the prototype for 2 s).

| | million rows a second | server ns a row |
|---|---|---|
| three replicas | 3.74, 3.25, 2.91 | 1,026, 1,197, 1,323 |
| the same with int8 | 5.30, 5.96, 5.37 | 717, 647, 720 |
| one replica | 7.10, 7.60, 7.86 | 530, 469, 442 |
| PyTorch RPC, one copy | 4.76, 4.46, 4.25 | 795, 850, 896 |
| the prototype, `best=1` | 6.90, 6.26, 6.50 | 562, 617, 605 |
| the same with `splice=0` | 6.10, 5.51, 6.06 | 635, 709, 653 |

**Both targets are missed.** A row costs 1.8 times what it does with `splice=0`, where the target is 1.3, and three replicas carry 0.73 times the rows of PyTorch RPC.

**ps-lite could not run on the idle machine,** so its two targets are not judged. On nine cores of a busy one, its one copy with SGD carried
3.65, 3.57 and 3.56 million, in turn with 3.05, 2.73 and 2.52 for our one replica. On 8 million rows it was 2.55 and 2.40 against 2.67 and 3.08.
There the workers' five cores were the limit, and ps-lite's had their batches prepared and their rows unchecked.

**Cores: the machine is the limit.** Single runs, in million rows a second. The prototype has more nodes of one core in place of larger ones, and ran on another machine of the same kind.

| server cores | 4 | 8 | 16 |
|---|---|---|---|
| the prototype, `best=1` | 5.39 | 8.34 (1.55 times) | 11.35 (2.11) |
| the same with `splice=0` | 5.93 | 8.09 (1.36) | 9.67 (1.63) |
| four nodes of ours | 3.25 | 4.38 (1.35) | 6.24 (1.92) |

So 1.75 and 2.8 are out of reach there. We have 87% and 91% of the better prototype's scaling, and 99% or more of the other's. Before these changes, sixteen nodes of one core carried 6.1 million and
four nodes of four 7.1, so threads and stripes are not what costs. Every part of the prototype takes about twice as long on 16 cores as on 4.

**`one-shard` has no serial point that we could find.** It reached 5.5 to 6.0 million rows a second on 12 million rows, and 10.9 with int8 in one run. **The targets of 15 and 28 are missed.**
In an earlier run the leader used all six cores, half in the kernel, and its deciding task a third of one. The followers used 3.3 and 5.0. Twice the workers, four times the
work at the rows and smaller turns changed nothing. At the prototype's costs on 16 cores, a leader that receives, sends twice and updates needs 560 ns a row, which caps six cores
at about 11 million. What would help is a leader that sends once, with a follower passing the entry on. That was not built.

**The rebuild.** The leader of 39 million rows was killed and came back empty, under 4.53 million rows a second, which is 77% of the top rate. One run:

    embedps bench --shards 1 --nodes 3 --threads 6 --rows 39000000 --durability memory --ids-per-step 1200 \
        --workers 450 --warmup 1s --seconds 45 --fault kill --fault-after 2s --fault-for 1s

From the kill on, no step waited over 59 ms, and the replicas were identical. The 284 ms of [069](../decisions/0069-stripes.md) came from steps every 18 ms, which filled a worker's 16 pushes during the election; these came
every 100 ms. But steps waited up to 332 ms *before* the kill, just after the workers had started, and an acknowledgement took 1.4 s after it. The copy took 52 s, **the last 10 without load,** so
60 s under load is not shown. A copy has one parcel under way, which carries the entries too, and gets no piece while it is over 16 MiB behind. That is the likely limit.
