# 6407: A test opened a table while the catalog had no leader

**Found by** `test_disks_fill_up`, which failed once in two runs of all tests.

**Cause** (read from the nodes' logs, and not reproduced). The node whose disk filled first also led the catalog, and lost that lead two seconds later, just as the test filled the other disks. No leader could then write its first entry, so opening a table raised `ShardUnavailable`, and named the disks.
That is the promised answer without a majority. The test had counted on an idle leader that needs no write.

**Fix.** The test opens its table before it fills the other disks, and checks the same about the push. It no longer shows that a table can be opened beside full disks. This change has had no second reader.
