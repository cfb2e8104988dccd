# 5215: A renamed dense layer was left unloaded

**Found by** the tester of the PyTorch connector, as a lead.

**How it showed.** A job that renamed a layer and froze a table at one restart trained that layer from its initial values.

**Cause.** Any difference in the tables or in the stand-ins' names excused any difference in the layers.

**Fix.** Layers may appear only if the model has gained a table or a module, and disappear only if it has lost one. A frozen table counts as present. A restart that adds one feature, removes another and renames a layer still cannot be told from one that does not rename.

**Test.** `test_a_renamed_layer_is_refused` in `tests/pytorch/test_torch_resumed_optimizers.py`.
