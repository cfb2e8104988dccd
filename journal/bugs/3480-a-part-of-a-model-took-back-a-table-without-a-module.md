# 3480: A part of a model took back a table without a module

**Found by.** The tester of the PyTorch layer.

**How it showed.** `load` of only a model's embeddings undid saved pushes to a table that `save` had been given by name.

**Cause.** A load counted as partial only if it lacked a stand-in.

**Fix.** It is partial if it lacks any saved tensor that is not an optimizer's.

**Cost.** Such a load must give `tables=`.

**Test.** `test_a_table_without_a_module_goes_back_with_the_whole_model`.
