# 0554: An optimizer that replaced an attached one was not attached

**How it showed.** After `optimizer = Adam(model.parameters())` for a second phase, `backward()` pushed again, unclipped. The documents say that any optimizer pushes once one is attached.

**Cause.** A module is attached while one of its optimizers lives, and a new one counted only from its first step.

**Fix.** It counts from when it is given the module.

**Cost.** None.

**Test.** `test_an_optimizer_that_replaces_an_attached_one_is_attached`.

**Attacked.** By reading, and by running its tests again. Nothing was found.
