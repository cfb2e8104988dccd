# 1100: A module's gradients were lost when two devices began a pass at once

**How it showed.** One module was on the CPU and one on a [device in software](../reviews/1104-the-python-side-read-anew.md). With Python switching threads as often as it can, 3,000 passes
moved a row 2,999 times, and nothing was raised. Modules on two GPUs have the same two threads.

**Cause.** Autograd has a thread for each device, and the first to come makes the record of the pass. `WeakValueDictionary.setdefault` is Python code, so both could be first.
Gradients that went into the record that was overwritten were never pushed. 0.2.0 has this too.

**Fix.** A plain `dict` of weak references, whose `setdefault` is one step.

**Cost.** None.

**Test.** `test_the_threads_of_two_devices_are_in_one_pass` lets the second thread in at each call and return of the first. Planted: `two-records-of-a-pass`. The 3,000 passes now move the row 3,000 times.

**Attacked.** By reading, and by ten runs of its test on a busy machine. Nothing was found.
