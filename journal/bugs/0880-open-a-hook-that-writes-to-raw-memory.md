# 0880: Open at first: a hook that clips through raw memory is not noticed

**How it shows.** A hook on the stand-in clamps `torch.from_dlpack(grad)`, and the rows are pushed unclipped. So it is with `copy.copy(grad)`, with the `.data` of `torch.Tensor(grad)` or of `as_subclass`,
and with `torch.from_numpy(grad.numpy())`, of which PyTorch warns.

**The two histories.** Such a hook clamps the stand-in's 0, or only reads it. Neither the value nor any version differs afterwards. One must be refused, and the other, such as a logger, must go on.

**Not tried.** Refusing every way to the memory would refuse readers too, and `torch.Tensor(grad)` reports to nobody. Showing the hook the rows' largest gradient and comparing it afterwards would wait for the GPU, and miss a bound on the other side.

**Test.** `test_a_hook_that_clips_through_raw_memory_is_refused`, expected to fail.

**Later.** Mended in [1057](1057-a-hook-that-took-raw-memory.md), but for C code that writes to a read-only array.
