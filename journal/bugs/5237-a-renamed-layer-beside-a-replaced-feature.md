# 5237: A renamed layer passed beside a replaced feature

**Found by** the author of [5215](5215-a-renamed-layer-was-left-unloaded.md).

**How it showed.** If one restart added a feature and removed another, a renamed layer trained from its initial values.

**Cause.** Layers could then both come and go.

**Fix.** A new layer is refused if a layer of its shape is gone, unless an earlier restart has recorded it as an addition. So a feature with layers of its own may take two restarts to replace.

**Test.** `test_a_renamed_layer_is_refused` and `test_a_feature_comes_and_another_goes_in_two_restarts` in `tests/pytorch/test_torch_resumed_optimizers.py`.
