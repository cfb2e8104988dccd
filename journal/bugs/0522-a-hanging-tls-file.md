# 0522: A TLS file that hung kept a withdrawn secret valid

**How it showed.** The secret still worked 15 s after it had been taken out of its sound file.

**Cause.** One thread read both, and published them together.

**Fix.** Secrets and certificates are each read on a thread of their own, and each replaces only its own part.

**Cost.** One more thread.

**Test.** `test_a_secret_is_withdrawn_while_a_tls_file_hangs`, which now also withdraws a second secret once the thread hangs for certain.

**Attacked.** By reading only. The test only gained a step, and `slip-keeps-secret` still plants what its test looks for.
