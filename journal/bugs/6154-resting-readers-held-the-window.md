# 6154: Readers that rested held the line's window (H137)

**Found by** a tester who tried floods of read tokens beside training.

**How it showed.** A hundred readers slowed a training step from 1.2 to 10 ms. Eight did not, and neither did a hundred on 0.4.0.

**Cause** (read in the code). Readers rest for some 10 ms after each 10 ms of work, and a worker takes most of its steps in those rests.
But a reader got its turn in the line first, and rested afterwards. Its promised answer counted in the window meanwhile, and readers filled that. So the trainer's pull waited in line
through each rest, at an idle node, and then behind the readers' next burst. Only a node with over 64 clients had a line, and 0.4.0 had none.

**Fix.** To trainers, readers take at most half of the window, and each room has a little of it in any case.

**Test.** `tests/overload/test_many_readers.py`, and `readers_that_rest_with_their_turns_keep_no_trainer_waiting`.

**Shown in a release build.** The Python case fails only with a release build: 15 to 18 ms in three runs, against 1.1 to 1.4 ms with the checked build, even before the fix. A release build with the fix passed it twice, and between those runs 5671c53e failed it with 12.2 ms. That compares all changes between the two, and not this one alone.
On 0.5.0, 60 readers and 70 readers both leave a step at 1.5 ms or less, though 70 have a line.

**Cost.** The window can be exceeded by half.
