# 0181: Ctrl-C at the end of `close` swallowed its report

**How it showed.** A push had been refused, and Ctrl-C came while `close` waited for a paused node to end its session. Nothing was
said of the push, then or at the exit.

**Cause.** `close` took the failures into a local variable, and then waited. The interrupt dropped that future.

**Fix.** The failures, and what the abandoned pushes had waited for, stay in the client until after the last wait. The second
`close`, which Ctrl-C sets off, finds and prints them.

**Tests.** `test_a_close_that_ctrl_c_interrupts_still_tells_of_failed_pushes`.

**Cost.** Nothing.
