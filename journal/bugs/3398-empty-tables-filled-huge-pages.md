# 3398: Empty tables filled a node with half-used huge pages

**Found by.** The tester of stress.

**How it showed.** About 200 empty tables on 512 shards filled a node of 1 GiB, which counted 150 MiB of them.

**Cause.** Each replica's lists of tables grow through one size of block after another. mimalloc left most of each huge page unused, and gives back only whole ones. For 300 tables the process held 489 MiB without huge pages, and 980 with them even if it purged at once.

**Fix.** While a process holds half its slack more than it counts, it takes no new huge pages. Near its limit it also gives back parts of them.

**Test.** `test_large_models.py::test_empty_tables_take_about_the_memory_that_is_counted`.

**Cost.** Rows that are created during such a time lie in small pages, until the kernel joins them.
