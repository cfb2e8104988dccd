# 3371: A dropped table's object reached its namesake, and a restore freed reserved names

**Found** by the second tester of clients.

**The namesake.** After a clone, a swap and a drop, `restore(tables=[old_object])` and `embedps.torch.load` replaced the new table, and `embedps.torch.save` saved it.
The object of a dropped table fell back to its last name. The one function that turns objects into names now raises if another table has that name. A free name can still be restored.

**The names.** A restore passed the replaced table's reserved names on only if the definitions were alike. At level 2 it always does.

**Tests.** The last two of `tests/test_table_races.py` that restore.
