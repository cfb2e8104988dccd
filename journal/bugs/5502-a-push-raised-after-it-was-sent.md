# 5502: With warnings as errors, a push raised after it was sent

**Found by** the tester of plain use (W123).

**How it showed.** A gradient of 1e7 raised `HugeGradient`. The loop pushed a clipped one in its place, and the row got both steps.

**Cause.** The largest gradient is found while the push is planned, and Python read it from the handle, after sending.

**Fix.** The native module looks at the plan. Only for a huge gradient does it take the GIL between planning and sending, to warn. So an ordinary push costs the same. PyTorch's pushes take the same way, and treat the error as they treat a NaN.
In a daemonic process, `PushesLost` as an error could also come after sending. It is now a `PushUnconfirmed`.

**Tests.** `test_a_gradient_that_freezes_a_row_is_reported_and_can_be_mended` and `test_a_bad_gradient_on_a_device_is_named`, which used to require that the push was sent.
