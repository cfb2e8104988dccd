# 3493: The stand-in stays a vector

> **Superseded** by [3825](3825-the-stand-in-reads-as-a-matrix.md), and then by [4300](4300-the-sealed-stand-in.md). The stand-in now shows the shape of a matrix.

**Problem.** Code that picks parameters by `ndim` takes the stand-in for a bias. A matrix would mend that, but old optimizer states must still load.

**What was tried.** In plain PyTorch 2.14, a model with a parameter of shape `[1]` saved its optimizer. A second model loaded that state, and took a step.
The four ways were `load_state_dict` for AdamW and for Adafactor, `dcp.load`, and `set_optimizer_state_dict`.

| the new stand-in | with one group | with groups by `ndim` |
|---|---|---|
| has the shape `[1, 1]` | all four raise | all four raise |
| keeps its shape, but is picked as a matrix | all four work | all four raise |

A hook on the optimizer could reshape a state, and move it to another group. But `dcp.load` compares sizes before any hook runs, and
`set_optimizer_state_dict` has by then matched the groups wrongly. A state that numbers its parameters also does not say which number was the
stand-in's, and a wrong guess would give a bias another parameter's state in silence.

**Choice.** The bug stays open, since either change alone would keep existing checkpoints from loading. No migration was built.
The second option is the one left to try. It needs that hook, and wrappers around `create_default_local_load_plan` and `_split_optim_state_dict`.

**Later.** The second option was built without those wrappers: see [3825](3825-the-stand-in-reads-as-a-matrix.md).
