# 0418: A schedule was followed only roughly, and by other workers late

**How it showed.** In a warm-up, a worker that stepped before the one that set the rate moved its row 1,000 times too far. A fall of 9% was not followed for ten seconds.

**Cause.** One worker wrote the rate into the catalog, in steps, and the others were told to use `schedule=False`.

**Fix.** Each worker [sends the factor of its own step](0415-a-schedule-trusted-its-memory.md). Code that was written for 0.2.0 has `schedule=False` on most workers and means to follow the schedule, so that now has no effect, and warns at `attach`.

**Cost.** Whoever wants a constant rate for the rows gives them an optimizer without a scheduler.

**Test.** `test_each_push_has_the_rate_of_its_step`. `test_a_schedule_can_be_left_to_another_worker` and `test_a_schedule_is_followed_with_few_calls` asserted the bug itself.
`test_a_schedule_that_is_resumed_moves_a_row_as_it_does_a_parameter` replaces them, and compares each step with PyTorch's.

**Attacked.** Six kinds of scheduler and TorchRec's warm-up, each with a resume, agree with TorchRec in random loops. A second reader found that the two replaced tests did assert the bug, and that the new one is stricter.
