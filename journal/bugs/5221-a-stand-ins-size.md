# 5221: A stand-in's size is right for TorchRec's configs, and otherwise still unknown (K14)

**Found by** an earlier tester, and listed as a known issue.

**How it showed.** A rate or a limit from `sum(p.numel() ...)` differs from PyTorch's.

**Cause.** A table has no number of rows.

**Fix.** **Only in part.** A collection from `from_configs` knows the sizes that the program had before, so its `numel()` now counts them. ZeRO still sees one row, or it would give one rank nothing else.

It stays open for `Embedding(table)`, for `shape`, and for a formula for each of a collection's tables. A `rows=` argument would be right only for those who know of the bug. The table's present count of rows changes, and differs between ranks. A refusal cannot tell `0.01 * total` for a limit from the same product for a log, since Python asks the size nothing in either; [4580](../decisions/4580-the-last-silent-differences.md) built the one kind of number that is asked, and it broke 17 of 24 ways to record a count.

**Test.** `test_a_model_has_as_many_parameters_as_in_torchrec` in `tests/pytorch/test_torch_torchrec.py`. The open part has `tests/known_issues/test_torch_sizes.py`.
