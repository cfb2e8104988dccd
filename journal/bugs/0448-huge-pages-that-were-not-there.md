# 0448: A small node counted huge pages that it did not have

**How it showed.** In one run of `wide-pushes`, a node of 256 MiB refused all pushes with 102 MiB of rows, which it counted as 130.

**Cause.** Each stripe was rounded up to 2 MiB, though a node under 1 GiB turns huge pages off.

**Fix.** Such a node counts, and gives memory back, in steps of 64 KiB.

**Cost.** None.

**Test.** `test_a_node_without_huge_pages_counts_none`.

**Attacked.** By reading, and by running its tests again. Nothing came of it.
