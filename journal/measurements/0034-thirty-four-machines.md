# 0034: Separate machines, up to 34

**Problem.** The same as in [032](0032-separate-machines.md). Seven more requests for 64 one-core VMs were refused for lack
of capacity, so 256 and 1,000 were not asked for. 34 could be had, once, for twenty minutes.
`git show 9a108be:benchmarks/results/machines/README.md` has the figures, at `61709b4`.

**Changed.**

1. *Cubic in place of BBR* (`d66e48d`), only where BBR is the kernel's default. On 16 machines at 90,000 rows a second for each
   server, the median wait was 26 to 30 ms in three runs, against 34 to 288 in six. The runs were not interleaved, and some had
   other settings changed too. Gathering large pulls, fewer proofs, and more or no hedges made no difference that could be seen.
2. *Pulls that go round a silent node have a budget* (`83e99ba`), which [031](../decisions/0031-fan-out.md) left open. When it is spent, a
   node gets eight times as long to answer a probe. Only a unit test shows its effect.
3. *The benchmark stalled itself* (`c09f6b7`). With 67 workers on a machine, waits of 300 ms came at steps 16, 32, 64 and 128:
   all their records doubled at once. The p99 wait fell from 237 to 35 ms.

**At 16,** the most that met the targets rose from 36% of the network's limit to 47%, with these changes and cheaper rows and
checkpoints. But the run at 42% failed, so the gain is not firm. 70% is out of reach there: the servers were 76% busy at 47%,
and `embedps` itself had only 19% of the core. The rest is the kernel, the tunnels and the host.

**What broke at 34.** Only the last has been worked on since.

1. *The same load costs more.* At 73,000 rows a second a server's machine was 82% busy, where 16 machines had 76% at 90,000.
   Parts are half as large, these machines' network was 9% slower, and each step waits for the slowest of 21, which was 93% busy.
   The p99 wait was 108 ms.
2. *Faults skipped steps,* at 69% of the load that 16 machines had carried, which left these too little slack.
3. *Small parts.* With parts of 20 rows, as among 600 servers, the machines were 76% busy at 26,000 rows a second, and the p99
   wait was 93 ms. The target at 1,000 machines is 72,000. A packet costs these machines about 100 µs, so expect a wide miss.
   On ten machines, neither keeping to one relay nor using none changed how busy the servers were.
4. *Overloaded clients did not recover.* 3,000 workers, 250 to a core, took a step of 4,096 IDs every 10 s. They fell behind
   at once, and two minutes after the last step the run had not ended. The workers' machines were over 90% busy and the servers
   about 25%. In a second try, a workers' machine sent 40 times the bytes that it received, after its last step.

   The likely cause is that a push is sent again after at most 4 s, even if the last copy has not left the machine. Its 5,250
   windows of 38 KB then make 50 MB/s, which is about what it sent, so copies may crowd out all else. With a step every 40 s, the
   same 3,000 workers had a p99 wait of 36 ms.

   On one machine, 250 such workers behind a link of 60 Mbit/s sent 20,937 parts again, and a run of 20 s took 161 s. With waits
   of up to 64 s in place of 4, it was 1,981 parts and 85 s. That is one run each. We made that change (0dcdc9e) and took it
   back: in the simulator's seed 3022, pushes that really had been lost were still unanswered a minute after the faults ended.
   Now no copy is sent until the node has read the last one: [035](../decisions/0035-slow-links.md) has the figures, and what remains.

**Guessed wrong.** That the stalls with many workers were the servers'. And that overload would show at the servers first.
