# 3520: The error of a real bad sector ended the whole node

**Found by** the reviewer of the code, who injected ENODATA and EILSEQ into reads of checkpoints.

**Cause.** Only EIO counted as an unreadable replica, but direct reads pass on the device's own error.

**Fix.** Every error of the system counts, except shortages such as EMFILE and mistakes of setup such as EACCES. That covers checkpoints, and the log's entries. A node that cannot read its log's index while it starts still exits, since all its replicas share that.

**Cost.** None.

**Test.** `tests/test_bad_sectors.py`.
