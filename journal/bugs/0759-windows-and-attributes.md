# 0759: `prefetch` missed writes to a window, and to a batch of the user's own class

**How it showed.** Labels that were an attribute of a plain object, or a slice that began elsewhere in the same buffer, were overwritten by the next batch with no error.

**Cause.** Only containers and dataclasses were looked into, and two arrays shared memory only if they began at one address.

**Fix.** The tensors and arrays among an object's own attributes count. Two share memory if their ranges overlap. A version still counts only at the same address, since a loader may write beyond a window.

**Cost.** Windows that overlap are compared in full. Objects within such an object are not followed, since they may lead to the whole data set.

**Test.** `test_prefetch_notices_a_write_to_any_array_of_a_batch`, `test_windows_may_overlap_while_the_loader_writes_beyond_them`.

**Attacked.** By reading only. Tensors in `__slots__`, or in a list or dict that is an attribute, were not followed either, which [958](0958-slots-and-containers-of-a-batch.md) mends.
