# 3497: A squared gradient could not be kept

**Found by.** The tester of the PyTorch layer's fixes.

**How it showed.** `torch.save` and `copy.deepcopy` raised for `grad ** 2` of a stand-in.

**Cause.** The square refers to its module's gradients, and so to the client.

**Fix.** Both take a plain clone.

**Cost.** One more copy of one element.

**Test.** `test_a_squared_gradient_can_be_kept`.
