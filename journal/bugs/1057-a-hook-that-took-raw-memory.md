# 1057: A hook that clipped through raw memory left the rows unclipped

**How it showed.** See [880](0880-open-a-hook-that-writes-to-raw-memory.md).

**Cause.** Clamping the stand-in's 0 changes no value, and such a write raises no version.

**Fix.** While a user's hook runs, its gradient is marked as copy-on-write. PyTorch removes that mark whenever it hands out an address to write to: for DLPack, `data_ptr`, a kernel, or a write through any tensor of that storage.
The pass then raises, before any push. Reads that we see put the mark back. A tensor that is made of NumPy's read-only array has another storage, so a dispatch mode also looks for writes to that address.
The hook is called once, with the true gradient, and nothing waits for the device. A probe in its place was not used, since loggers would have recorded it.

**Cost.** A hook that only reads through DLPack or `data_ptr` is refused too. In a hook on a stand-in each operation passes through Python, compiled functions run eagerly, and `torch.cond` and `fullgraph=True` raise.
Without such a hook nothing has changed. It was run on the CPU only. A device without lazy clones gets no mark.

**Test.** `test_a_hook_that_clips_through_raw_memory_is_refused` passes unchanged. See also `test_other_ways_to_raw_memory_are_refused`, whose planted bug is `raw-memory-is-unmarked`,
and `test_a_hook_that_logs_is_called_once_with_the_gradient`.

**What stays open.** It was run with 22 hooks that write or take the memory, and 52 that read. It misses two of the former: C code that writes to `grad.numpy().ctypes.data`, or to `grad.const_data_ptr()`. Both addresses are handed out for reading only.
NumPy's own reads use the first, so a logger and such code leave the same behind, and one must go on. The case "the address of its array" is expected to fail.

**Attacked.** By running 54 hooks that only read, on the CPU: histograms as loggers take them, `_foreach` operations, copies, pickles, collectives, compiled functions, threads and inner passes. Two loggers also ran under
`DistributedDataParallel`, the profiler, `GradScaler`, autocast, checkpoints and other modes. None was refused. Compiling the module, and compiled autograd, raise with and without this fix. No PyTorch before 2.14 was run.
