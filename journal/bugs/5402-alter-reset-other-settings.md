# 5402: `alter` reset settings that were not named

**Found by** the tester of defaults (W122), and the review of known issues (K11).

**How it showed.** Adding a clip put the learning rate back to 0.1, and adding an expiry removed `max_rows`. A first `max_rows` evicted warm rows at random.

**Cause.** Python sent whole objects, built from what its handle had seen. A table without a lifetime keeps no ages to evict by.

**Fix.** The client sends the named settings, and applies them to the table's present version. An object that implies another change is refused. Merging it in silence was the other choice, but the manual had promised that `Lifetime(max_rows=n)` turns expiry off, and rows would then have gone on expiring. A first `max_rows` that evicts needs a flag.

**Tests.** `test_an_alteration_changes_only_the_settings_that_it_names` and `test_a_first_max_rows_evicts_at_random_only_if_that_is_asked_for`.
