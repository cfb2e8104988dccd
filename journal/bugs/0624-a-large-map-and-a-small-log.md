# 0624: The log passed `--log-limit` if the map was larger than one of its files

**How it showed.** With 3,000 tables and a limit of 2 MiB, the log took 55 MiB.

**Cause.** Each file begins with the map. If that filled it, every sync began another, and the node did not count those bytes.

**Fix.** A file takes at least three times its summary. The store reports what the summaries take, and that comes off the log's bound, up to half of it.

**Cost.** None.

**Test.** `test_the_log_stays_within_its_limit_whatever_the_size_of_the_map`.

**Attacked.** By reading, and by running its test. Nothing was found.
