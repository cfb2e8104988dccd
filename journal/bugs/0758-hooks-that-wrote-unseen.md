# 0758: Hooks still clipped the stand-in's gradient unseen

**How it showed.** With `grad.view(-1).data.clamp_`, `grad.detach().data.clamp_`, a write through `grad.numpy()`, or a `register_prehook` on the stand-in's node, a row moved by 5 instead of 1.

**Cause.** [666](0666-a-hook-that-clips-through-data.md) counted writes through `.data` of the gradient itself, but its views were plain tensors. The node's hooks were not watched.

**Fix.** Every view of it counts them too, its arrays are read-only, and the node's hooks are watched as the tensor's are.

**Cost.** Each lookup that trains adds and removes one hook.

**Test.** `test_other_hooks_that_clip_are_refused`, and more cases of `test_a_hook_that_changes_the_stand_ins_gradient_is_refused`.

**Attacked.** By running some 40 hooks that only read and 20 that write. Of the former only `squeeze_` of a view was refused. It found [879](0879-a-hook-that-dropped-the-gradient.md) and [880](0880-open-a-hook-that-writes-to-raw-memory.md).
