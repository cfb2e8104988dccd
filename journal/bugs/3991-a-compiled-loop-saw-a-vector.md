# 3991: A compiled loop saw a vector

**Found by.** A run of the tests on PyTorch 2.6, the oldest that we support.

**How it showed.** In a compiled function, clipping all matrices left out the rows, with no error. On 2.14 that takes a graph break inside the loop that asks for `ndim`.

**Cause.** When Dynamo gives a function up, it compiles each one that it calls. So `ndim` was traced alone, took itself for its caller, and answered 1 to all.

**Fix.** Dynamo is told to skip the frames of the functions that answer. It still traces them as a part of their caller, so `fullgraph=True` works.

**Test.** `test_a_loop_that_the_compiler_gives_up_sees_the_same_shapes`.

**Cost.** It uses Dynamo's private `skip_code`, which was tried on 2.6 and 2.14.

**Left.** On 2.6, compiled autograd raises in `backward()`, and PyTorch cannot save the dense half to a file system whose files have no descriptor.
A rank of `test_a_checkpoint_of_a_wrapped_model_can_be_loaded[compile]` also hangs at times in `destroy_process_group`, for a reason that was not found. All three were so in 0.3.0.
