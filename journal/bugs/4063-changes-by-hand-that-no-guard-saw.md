# 4063: Changes by hand that no guard saw

**Found by.** The tester of clients.

**How it showed.** Each of these left the rows unmoved, or moved them wrongly, with no error.

| change | cause | fix |
|---|---|---|
| `_foreach_add_(params, grads)` | Below `__torch_dispatch__`, these kernels count no write. | We count it, so the next lookup or step raises, as after any update by hand. |
| a mask from `ones_like(p)` | Its one element passed for a factor. | A factor must have no dimensions. |
| `for row in p.grad` | Only an index marked a part. | So do iteration, `narrow`, `split` and their like. |
| `autograd.backward(params, autograd.grad(...))` | The zero passed for a term like `0 * p.sum()`. | It raises if the module's last gradients went to `autograd.grad`. |

**Tests.** Those of masks, many tensors, some rows and `autograd.grad` in `test_torch_by_hand.py`.

**Cost.** A true factor of shape `[1]` needs `squeeze()`. A pass that reaches the stand-in only by `0 * p.sum()` raises if the module's last pass was one of `autograd.grad`, or failed on its way to the stand-in.

**Left.** `p.grad.div_(p.shape[-1])` divides by 1, a plain number that bears no trace of its origin. Refusing a scaling after any read of the shape was considered and not built: it would also refuse `if len(p.shape) > 1: p.grad.mul_(c)`, and miss a width that was read before the pass.
