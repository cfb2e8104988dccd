# 117: Closing the second round

The round began after b37f62a, with 25adb84. Its last change to the program is cd09fa9. The first round's `baseline` is 0dce483. [109](109-the-final-timing.md) has the timing.

## What was checked

| | on | result |
|---|---|---|
| 200,000 ordinary seeds, 100,000 turnover seeds, and 64,000 each with rollbacks and writers | e5547fe | all pass, after [four sweeps and their fixes](112-what-200000-seeds-found.md) |
| [planted bugs](115-a-planted-bug-for-each-rule.md) | PLANTED |
| five fuzzers, for over 5 minutes each | 219b06b | no crash; two of them manage only 30 inputs a second |
| an independent check on one machine: 37 scenarios, 246,000 pushes and batches, 475,000 pulls, 1,506 faults | cd09fa9 | all pass |
| the same on 11 machines, with six clusters and real power cuts | FAR |
| [30 minutes of faults](../benchmarks/results/soak.md) on ten servers | 94c8eda | every promise held |
| a fresh clone: the demo, the wheel, the examples and the site | 9a108be | all work; the upgrade did not, as it was written |
| b37f62a's folders, nodes and clients, and its exports | 9a108be | refused with a clear message, and imported to the bit |
| `make test` on two cores of a busy machine, from nothing | 9a108be | passes in 84 minutes |
| its Rust and Python tests there | TWO |

The checkers had the documents and the program, and no source. Each wrote a recorder and an oracle of its own, and showed with doctored records that the oracle can fail.

## What they found

None saw a wrong answer. Three promises of the documents were broken, and are mended:

- A node with a small memory limit [went far past it](110-what-the-process-holds.md). The first fix missed one cause, which its own test found on a busy machine.
- A snapshot [outlasted its timeout](111-timeouts-and-nodes-that-hang.md) by ten seconds while nodes hung. The repeated check found two more seconds in a restore.
- A follower that lacked the right to write tried again for ever.

Two figures in the guarantees were too exact, and now say what was measured: a restarted cluster serves after up to 3.1 s, not 2, and a worker goes round a leader that it cannot reach after up to 4.7 s.

The only wrong result of this closing came from the first run [on a GPU](108-on-a-gpu-at-last.md), where a discarded gradient was pushed.

## Tests that were changed

Five times the simulator itself was wrong ([112](112-what-200000-seeds-found.md), [113](113-two-seeds-of-the-writers.md)), and twice a test on real processes. A second reader went through each, and through the checkers' corrections
of their own harnesses. One replacement of ours and one of a checker's were less strict than what they replaced, and both were made stricter again.

## What we guessed wrong

- **That the redesign had left much dead code.** Two readers found about 15 lines in the servers, and 1,700 of scripts and results.
- **That some thousands of seeds at each step were enough.** The large sweeps found seven bugs in the servers, among them a panic, and took seven minutes each on 128 cores. They should have run after every step of the redesign.
