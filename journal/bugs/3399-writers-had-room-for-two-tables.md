# 3399: Writers had room for two tables each

**Found by.** The tester of stress.

**How it showed.** Of 128 writers with 100 tables, a third had their first batch refused, on nearly empty nodes. No node had room for 3,000 writers of 200 tables.

**Cause.** Names and positions shared a fixed room of at most 16 MiB, which did not depend on the number of tables.

**Fix.** The room grows with the writers times the tables, up to the shard's part of a quarter of the rows' memory, or 48 MiB. The leader chooses it, so it needs no level. To let a name in only with room for all tables would have refused followers, which have a name for each table.

**Test.** `test_large_models.py::test_many_writers_of_many_tables_can_push`, and `three_thousand_writers_have_room_for_200_tables`.

**Still open.** Beyond that room it is the first batch that is refused, and not `resume`. That needs a request which reserves positions.
