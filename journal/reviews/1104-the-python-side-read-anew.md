# 1104: The whole change to the Python side since 0.2.0, read by somebody new

**Read.** All of `python/embedps/torch` as it now is; `ray.py`; `_background`, `_batches`, `_callers`, `_connection`, `_ending`, `_handles` and `_snapshots`; and the changes to `_client`, `_table`, `crates/python` and `deploy`.

**Run.** No GPU was at hand. So a throwaway backend of some 60 lines of C++ gave PyTorch a device in software (`PrivateUse1`), with the CPU's kernels. It has a real thread of autograd's, refuses `.numpy()`, and refuses
an operation of this package's that mixes it with the CPU. The package was made to treat it as a GPU, with streams that do nothing.

- The tests that take a `device`: 102 passed. Seven of TorchRec's and one that compiles under autocast cannot run on that backend.
- The tests of clipping, gradients, optimizers, scalers, schedules, loops and checkpoints, with every module on the device and all else on the CPU. One failure was a bug (1103). The rest came from that setting:
  DistributedDataParallel and L-BFGS take no mixed devices, some tests call `.numpy()`, and two expect a step to wait for its push.

**Found.** [1100](../bugs/1100-two-devices-two-passes.md), [1101](../bugs/1101-an-unsent-push-crossed-a-restore.md), [1102](../bugs/1102-a-step-in-a-hook-had-no-number.md) and [1103](../bugs/1103-an-inner-pass-ended-elsewhere.md). No tensor was on the wrong device.

**Only read.** The order of CUDA's streams, NCCL and the norm of several workers on a device, Ray, and the alerts. Nothing was found there. One doubt could not be tried: with several GPUs and several training threads,
a device's thread may end one's pass while it waits in another's reentrant checkpoint. That pass would raise and push nothing. With one device it did not happen in 300 passes.

**Not read.** The Rust client and `crates/export` beneath the binding, `_native.pyi`, the unchanged files, and most of the tests.
