# 1540: What a new reader stumbled over

**The problem.** The docs had been written by those who knew the code. A model that had not seen the project read them, starting at the README,
and ran them on loopback: first steps, PyTorch, TorchRec, checkpoints, the `torchrun` job (with a restart and `--roll-back`), `init`, growing,
draining, snapshots, export, `follow`, and `recover` after two of three disks were erased. It did not run the pages on containers, Kubernetes, Ray, TLS or S3.

## What went wrong

Every operator's command did what its page said. The text and the examples did less well.

| Kind | What the reader met | What changed |
|---|---|---|
| Examples that clash | After First steps, the PyTorch example raised `TableConflict`, and so did the NumPy one. The snapshot example failed its assertion after the checkpoint example. The test of the examples empties the cluster before each page, so it could not see this. | The pages use different tables, or the same definition. Ten pages and the `torchrun` job now run in a row on one cluster. |
| Untrue | Logs were said to be silent while all is well, but they report joins and moves. The promise on PyTorch's gradients had no exceptions, though AGC and NovoGrad are known ones. | The first claim is gone, and the limits list the exceptions. |
| Used before defined | "given up", "grace period", "session", "named writer", "position", "in doubt", and "voter" and "learner" in `status` | Each is defined in How it works, or where it first matters. |
| One word, several things | "part" (of a push, a snapshot, a node's memory), "checkpoint" (a node's, PyTorch's), "mark", "the model" (of sizing), "writer" | The extra meanings are replaced or spelled out. |
| Coined or unusual words | "level with", "mend", "sound", "no replica to spare", "one step in ten", "no machine's memory goes back" | copies, fix, healthy, cannot survive another failure, 90th percentile, RAM restored from a VM snapshot |
| Riddles | "tables with a few rows that are then filled in turn faster than the disk writes them put checkpoints off"; "the model would then be of two steps"; "pushes that an outage has cost" | They are rewritten, often at greater length. |

## Length

By `wc -w`, docs/ went from 28,514 words to 22,635. Of the difference, 3,342 moved beside the code (`crates/GLOSSARY.md` and `crates/bench/README.md`),
and 2,537 were cut: repeats, internal constants, and errors whose own text says what to do.

The aim of 17,500 was missed. Two ways towards it were rejected. Moving the architecture and the benchmarks out of docs/ would remove 3,600 words from
the count, and help no reader. Compressing the guarantees, limits and recovery steps would bring the riddles back.

Five titles of known issues in the limits are still hard to read. Tests name them word for word, so each must change together with its tests.
