# 3368: A change of a table was made twice, or passed for made

**Found** by the tester of the operator's tools. Two swaps at once both succeeded, and the names were exchanged once or three times. An `alter` whose answer was late was made again after another client had undone it, and evicted that client's rows.

**Cause.** The catalog answered `Done` whether it had applied a change or ignored it, and the client guessed from the next map. `set_lr` guessed likewise.

**Fix.** At level 2 the catalog says which. The client keeps the answer to each copy of its request, and makes the change anew only if all were ignored.
If an answer is lost, or the cluster is at level 1, the map must do: a change that shows has been made, and one that does not has been ignored if the tables have changed just once. Otherwise the call raises.

**Not chosen.** A key for each change, kept by the catalog, would also cover lost answers, but changes the stored map. Without it, two identical swaps at once can still count as one if an answer is lost too.

**Tests.** `tests/test_changes_made_once.py`, and a story in the client's `core/tests/catalog.rs`.

The same guess made a rename pass for done when a swap had handed its table the new name as a reserved one.
