# 3703: A forked child that closed its descriptors could not reconnect

**Found by** the tester of clients.

**How it showed.** The child's first call raised `OSError: Bad file descriptor`.

**Cause.** With Tokio's feature `signal`, every runtime duplicates one socket that the process shares. The commands needed the feature, and the Python module contains them.

**Fix.** All five places that catch signals share one type, built on `signal-hook-tokio`, and the feature is off.

**Test.** `test_a_child_reconnects_without_its_parents_descriptors`.
