# 1103: A pass within a pass pushed by itself if it ended on another thread

**How it showed.** A reentrant checkpoint on the CPU took rows from its closure, and their module was on a device. That must be refused. Instead each of the two passes made a push, so the rows took two steps.

**Cause.** An inner pass was known by the node in which its thread was. But it ends on the thread of its last node, which may be another device's.

**Fix.** A pass that ends on a thread of autograd's also counts as an inner one if any thread's inner call of `backward()` has its graph.

**Cost.** With a GPU, a pass that pushes lists the threads' frames twice instead of once.

**Test.** `test_a_pass_within_another_is_refused_though_it_ends_on_another_thread`. All four ways to put the module and the checkpoint on two devices were run on the device in software.

**Attacked.** By reading, and by ten runs of its test on a busy machine. Nothing was found.
