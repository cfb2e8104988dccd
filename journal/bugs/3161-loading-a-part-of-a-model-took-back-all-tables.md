# 3161: Loading a part of a model took back all tables

**Found by.** The tester of the PyTorch layer.

**How it showed.** Loading only a head rolled back a table that another job was training.

**Cause.** Only frozen tables were protected, and not those for which the model had no module.

**Fix.** A saved table with rows that the model does not train needs `tables=`. One that was named in `save` and had no module is noted, and goes back with the whole model. Comparing only the modules' keys was rejected, since a collection may have fewer tables under one key.

**Cost.** An older checkpoint has no such note, so it needs `tables=` for such a table.

**Test.** `test_a_part_of_a_model_takes_back_no_other_table`.
