# 0664: `prefetch` refused a batch that came twice, and missed a NumPy buffer

**How it showed.** A loop over `[batch] * 4` that changed its features in place was refused. A loader that filled one array again was not, if the IDs were computed from it, so a batch was lost and another trained twice.

**Cause.** [614](0614-prefetched-rows-without-end.md) blamed the loader for all that happened since a batch came. And it saw writes through NumPy only in the IDs.

**Fix.** The batch is looked at just before and after the loader's turn. Its arrays count too, and the first 1,024 elements of each one on the host are compared.

**Cost.** That small copy of each tensor and array. All elements are compared at first, and for as long as batches share memory.

**Test.** `test_a_loop_may_change_a_batch_that_comes_again`, `test_prefetch_refuses_an_overwritten_batch_whose_ids_are_computed`.

**Attacked.** By reading: a write through NumPy went unseen if it left the IDs and the first elements alone. Hence the comparison of all, and `test_prefetch_notices_a_write_to_the_end_of_a_large_array`, which fails without it.

**Attacked again.** The comparison of all elements was run with rings of one to four buffers at depths 1 and 2, and with bfloat16, bool, complex, transposed and mapped arrays. Each was served right or refused, and none was refused needlessly.
Windows and plain objects were missed: [759](0759-windows-and-attributes.md).
