# 0215: A client that was closed during the interpreter's last steps raised `ImportError`

**How it showed.** An object closed its client in `__del__`, which ran while the modules were torn down. `close` failed, or warned that pushes may be lost. None was.

**Cause.** The fix for [flushes in several threads](0180-a-flush-hid-another-threads-failure.md) imported `embedps._callers` at each push, flush and close. 0.2.0 did not have this bug.

**Fix.** The native module looks that function up once, when the first client connects.

**Test.** `test_a_client_that_is_closed_while_the_modules_are_torn_down_raises_no_false_alarm`.

**Cost.** None.

**Attacked.** A second reader read it and ran its test on a busy machine, and found nothing.
