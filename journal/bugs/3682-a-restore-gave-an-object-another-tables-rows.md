# 3682: After a swap, a restore gave an object the other table's rows

**Found by** a tester of the clients.

**How it showed.** Two tables were saved and then swapped. `restore(tables=[trial])` returned, and `trial` had the rows of `live`. `embedps.torch.load` did the same to a running model.

**Cause.** The object became its present name, and a snapshot has the names of its time.

**Fix.** A snapshot lists its tables' origins, which outlast restores and renames. A restore of an object fails before it changes anything if the namesake in the snapshot is known to be another table. A name still means whatever the snapshot has under it. To load the object's own rows under its new name was the other option, but a whole restore goes by names, and the two would then disagree.

**Tests.** `test_restored_objects.py`, `test_a_load_after_a_swap_gives_no_module_the_others_rows`.

**Cost.** A snapshot of level 1 has only IDs, so there the check misses a table that was restored both before and after it. One of another cluster cannot be checked.

**Attacked.** A tester found two gaps: a clone that had replaced a dropped table passed for one that was created anew, and a model passed unchecked once a swap was undone. An object now remembers that it has had another name, and then takes only its own rows.
