# 0757: A copy of an attached optimizer was not attached

**How it showed.** After `deepcopy((model, optimizer))` a row that was clipped to 1 moved by 5.

**Cause.** The copy started without optimizers. [559](0559-open-rows-pushed-before-clipping.md) counted that among the loops without `attach`, but this one has said what it wants.

**Fix.** What the copy is made from says that the optimizer was attached. The copy joins the modules that are copied with it, in whichever order they come.

**Cost.** Two more methods of PyTorch's are wrapped.

**Test.** The case "a copy" of `test_rows_are_never_pushed_unclipped`, and `test_a_copy_of_an_attached_optimizer_is_attached`.

**Attacked.** By running: copies of TorchRec's wrappers, and of an optimizer whose rate is a tensor. They were attached. See [878](0878-an-old-state-loaded-into-a-copy.md) for a copy before `attach`.
