# 0401: A `step()` that raised had thrown the rows' gradients away

**How it showed.** After an outage the second try of a step pushed nothing: -1 instead of -11.

**Cause.** The step took the gradients before it pushed them.

**Fix.** It leaves them where they are, and a push no longer multiplies them in place. A module is marked when its client accepts the push, so a second try sends only what other clients lack. The scale that a `GradScaler` lends a fused optimizer is taken off again, or the second try would divide by its square.

**Cost.** One more copy of the gradients for a push that has a factor.

**Test.** `test_a_step_that_raises_keeps_its_gradients`, `test_a_second_try_does_not_repeat_the_push_of_another_client`, `test_a_scaled_step_that_raises_can_be_tried_again`.

**Attacked.** By reading only. Nothing came of it, but see the cost of [550](0550-a-step-that-was-not-innermost.md).
