# 1663: What fewer bytes cost a model

**Problem.** Fewer bytes save more than any other design, but their harm was known only from [an emulation](../decisions/0012-sixteen-bits.md) of 546 steps.

`benchmarks/quality.py` trains on a real server, with one worker that waits for each push. So runs with the same seed differ only by their rounding.
The click model takes 17,500 steps of row-wise Adagrad on 2,600 rows. The two towers take 100,000 steps of Adam on 440,000 rows, and learn the next token of Python 3.11's library.

| wire, storage | clicks: change in AUC | two towers: change in test loss |
|---|---|---|
| float32 itself, for each of three seeds | 0.7870, 0.7855, 0.7870 | 3.9152, 3.9122, 3.9099 |
| bfloat16 | 0.00000, +0.00001, -0.00002 | +0.00006, +0.00005, +0.00022 |
| int8 | 0.00000, -0.00001, -0.00002 | +0.00049, +0.00050, +0.00063 |
| int8, float16 | -0.00001, -0.00004, +0.00004 | -0.00089, +0.00019, +0.00040 |

**int8 does measurable harm to the towers,** alike for each seed, but only a tenth of what lies between the seeds. We did not find out why float16 storage hides it.

**Choice.** The docs advise bfloat16, and int8 where bytes are the limit. float32 stays the default, since a default should return what was assigned.
Both models are small, and neither has a column that is far larger than the others, which is int8's weak case.
