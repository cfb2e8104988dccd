# 0552: Clipping by `register_hook` on every parameter left the rows unclipped

**How it showed.** `p.register_hook(lambda grad: grad.clamp(-1, 1))` clipped the dense layers. A row moved by 5, with or without `attach`, and with no warning.

**Cause.** Such a hook gets autograd's gradient of the stand-in, which is 0, and [397](0397-any-change-was-a-factor.md) sees only `.grad`.

**Fix.** The pass raises if a hook on a stand-in writes to its gradient or returns another. That is before any push. A hook that only looks is left alone.

**Cost.** Such a loop must leave the stand-in out, and clip with `torch.nn.utils`.

**Test.** `test_a_hook_that_changes_the_stand_ins_gradient_is_refused`.

**Attacked.** Run with writes through `.data`: [666](0666-a-hook-that-clips-through-data.md).
