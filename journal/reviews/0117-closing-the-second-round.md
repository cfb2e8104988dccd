# 0117: Closing the second round

The round began after b37f62a, with 25adb84. Its last change to what the program does is 993db93. The first round's `baseline` is 0dce483. [109](../measurements/0109-the-final-timing.md) has the timing.

## What was checked

| | on | result |
|---|---|---|
| 200,000 ordinary seeds, 100,000 turnover seeds, and 64,000 each with rollbacks and writers | e5547fe | all pass, after [four sweeps and their fixes](0112-what-200000-seeds-found.md) |
| [planted bugs](0115-a-planted-bug-for-each-rule.md) | 993db93 | all 161 are caught |
| five fuzzers, for over 5 minutes each | 219b06b | no crash; two of them manage only 30 inputs a second |
| an independent check on one machine: 37 scenarios, 246,000 pushes and batches, 475,000 pulls, 1,506 faults | cd09fa9 | all pass |
| 29 of those again, without writers, snapshots and following: 166,000 pushes, 437,000 pulls, 982 faults | 993db93 | all pass |
| another on 12 machines, with those three too: seven clusters, 234,000 pushes, 380,000 pulls, and 30 real power cuts among its faults | 993db93 | every promise held; the oldest data was 143 ms behind |
| [30 minutes of faults](../../benchmarks/results/soak.md) on ten servers | 94c8eda | every promise held |
| a fresh clone: the demo, the wheel, the examples and the site | 9a108be | all work; the upgrade did not, as it was written |
| b37f62a's folders, nodes and clients, and its exports | 9a108be | refused with a clear message, and imported to the bit |
| `make test` on two cores of a busy machine, from nothing | 9a108be | passes in 84 minutes |
| its Rust and Python tests there | 7c4c12f | one test failed, and [was wrong](#tests-that-were-changed) |

The checkers had the documents and the program, and no source. Each wrote a recorder and an oracle of its own, and showed with doctored records that the oracle can fail.

## What they found

None saw a wrong answer. Four promises of the documents were broken, and are mended:

- A node with a small memory limit [went far past it](../decisions/0110-what-the-process-holds.md). The first fix missed one cause, which its own test found on a busy machine.
- A snapshot [outlasted its timeout](../decisions/0111-timeouts-and-nodes-that-hang.md) by ten seconds while nodes hung. The repeated check found two more seconds in a restore.
- The commands took ten seconds to give up connecting, whatever their `--timeout`, and a restore that reached no node did not say that nothing was restored. Only a third, new checker paused every node first.
- A follower that lacked the right to write tried again for ever.

Two figures in the guarantees were too exact, and now say what was measured: a restarted cluster serves after up to 3.1 s, not 2, and a worker goes round a leader that it cannot reach after up to 4.7 s.

The only wrong result of this closing came from the first run [on a GPU](../measurements/0108-on-a-gpu-at-last.md), where a discarded gradient was pushed.

## Tests that were changed

Five times the simulator itself was wrong ([112](0112-what-200000-seeds-found.md), [113](0113-two-seeds-of-the-writers.md)), and three times a test on real processes. The last one pushed a node beyond its memory limit,
and took a rightful refusal for a failure, in 5 runs of 60 on two cores. Its replacement passed 48 of 48 there.

A second reader went through each, and through the checkers' corrections of their own harnesses. Two replacements of ours were less strict than what they replaced, and were made stricter again. So was one of a checker's, and another was undone.
Two more of theirs are less strict and stand, because the guarantees allow what they had forbidden: a push during a snapshot's cut may be on some shards only, and two old disks of three may heal from the third.

## What we guessed wrong

- **That the redesign had left much dead code.** Two readers found about 15 lines in the servers, and 1,700 of scripts and results.
- **That some thousands of seeds at each step were enough.** The large sweeps found seven bugs in the servers, among them a panic, and took seven minutes each on 128 cores. They should have run after every step of the redesign.
