# 0611: `load` gave a model of two steps without a word

**How it showed.** One of a model's two tables was left out of `tables=`, or was in another cluster. The other went back, and it did not.

**Cause.** Neither call compared the model's tables with the snapshot's.

**Fix.** Both raise, before they change anything, if a table of a module that is not frozen is missing or is in another cluster. Where the state holds only copies of the stand-ins, nothing says which modules are the model's, so there they warn.

**Cost.** A module whose table is left out on purpose must be frozen.

**Test.** `test_load_takes_all_rows_of_the_model_back_or_says_so`, `test_a_module_that_the_checkpoint_lacks_must_be_frozen`.

**Attacked.** By reading, and by running its tests again. Nothing was found.

**Reverted.** With the comparison taken out, both tests fail, but for the control.
