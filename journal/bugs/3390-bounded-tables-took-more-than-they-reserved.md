# 3390: Tables with `max_rows` took a third more than they reserved

**Found by.** The tester of tables.

**How it showed.** Twenty-two full tables took a node of 8 GiB to 8.6 GiB, and nothing was refused.

**Cause.** Each slab ended in a huge page that it could never fill, so 4.1 MiB took 6.

**Fix.** A slab knows its bound, and takes small pages beyond the last huge page that it can fill. To reserve the rounding instead would have refused tables that fit, since the catalog does not know the number of stripes. Small pages at the end of every slab would have doubled the mappings, of which Linux allows 65,530.

**Test.** `test_reservations.py::test_a_full_table_takes_no_more_than_was_reserved`, and a unit test in `slab.rs`.

**Cost.** Up to 2 MiB of each stripe of such a table lie in small pages.
