# 0760: Tests by hand could take random bytes for a table's name

**How it showed.** In two of about 75 runs, a request of the test for [755](0755-a-rate-that-0-2-0-has-changed.md) seemed to have had no effect.

**Cause.** `Raw.table_id` looked for the first place in the map with the name and its length. For "t" those are two bytes, and the map of one node with one shard has a 1 before a random byte in three places. That is one cluster in 85.
No failing map was kept, so this is inferred from those of other runs. Three other tests ask for "t" too.

**Fix.** It takes the last place, since the tables end the map.

**Test.** The test for 755 now has a long name, checks that its request took effect, and passed 60 times.

**Attacked.** Only by running the tests that use it.
