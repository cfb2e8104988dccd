# 3824: Rows were taken for a bias

**Found by.** A review of the PyTorch modules.

**How it showed.** A loop that froze all parameters with two dimensions left the rows training. Groups by `ndim` gave them the biases' schedule, and an initializer skipped them in silence.

**Cause.** The stand-in had one dimension.

**Fix.** A program now sees two, and old optimizer states are regrouped ([3825](../decisions/3825-the-stand-in-reads-as-a-matrix.md)).

**Tests.** `test_freezing_all_matrices_freezes_the_rows` and `test_torch_dimensions.py`.

**Cost.** An initializer or a `Muon` that is given all matrices now raises. Some old checkpoints with groups by `ndim` need the old groups, picked by name.
