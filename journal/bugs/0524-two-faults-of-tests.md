# 0524: A false alarm of a fuzzer, and two waits without an end

**How it showed.** One seed of the `requests` fuzzer found that the cluster did not serve. And `test_garbage_and_oversized_frames` once failed without any output.

**Cause.** The fuzzer's client credited a late answer from an earlier session to its new one, and then got `Gap` for ever. The other failure is unexplained, but its fixture waited twice without a timeout.

**Fix.** A push's request number names its session too. Both waits have a timeout, so that a next failure says what it waited for.

**Cost.** None.

**Test.** `a_late_answer_from_an_earlier_session_does_not_count_for_the_next`.

**Attacked.** By reading only. Nothing was found.
