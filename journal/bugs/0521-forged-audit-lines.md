# 0521: A read token forged lines of the audit log

**How it showed.** A refused drain put a line of the caller's choice into the log, and an escape for terminals into `status`.

**Cause.** The node's name in the request was printed as it came.

**Fix.** A name is cut to 260 characters, and quoted with escapes unless it is plain. Recent events hold no control characters, whatever their source.

**Cost.** None.

**Test.** `test_a_read_token_forges_no_line_of_the_audit_log_and_writes_to_no_terminal`.

**Attacked.** By reading only. Nothing was found.
