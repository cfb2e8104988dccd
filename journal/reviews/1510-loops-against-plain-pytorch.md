# 1510: Training loops as people write them, against plain PyTorch

**Problem.** The PyTorch layer had been rewritten (1310), and had met only its author's tests.

**Method.** About 150 loops ran twice, with `nn.EmbeddingBag` and with embedps, and the rows were compared. They covered schedulers, clipping
by hand, scalers, GANs, wrappers, closures, `torch.compile`, Lightning, Accelerate, TorchRec's optimizers and 23 uses of
`DistributedDataParallel`. Another 18 retried or skipped a step in an outage. All ran on a CPU.

Of 120 optimizers that could run one simple loop, mostly from `pytorch-optimizer`, 109 moved the rows as the table's optimizer says, and eight raised.
With three (`ASGD`, `NovoGrad` and `SWATS` of that package) the rows moved by 0.73, 0.35 and 0.45 for 0.7. An optimizer that changes its own rate,
or scales the gradient in place, looks like a scheduler or like clipping. That is the likely cause, and was not traced.

## Fixed

| loop | before | now |
|---|---|---|
| `apply_optimizer_in_backward(RowWiseAdagrad, ...)` | `IndexError` | TorchRec's values |
| the same with `register_hook=False` | the rows never trained | they train |
| the same inside `DistributedDataParallel` | an error on a CPU; by PyTorch's source, a GPU drops the dense gradients | both halves train |
| `grad[:5] = 0`, to freeze old rows | no row trained | it raises |
| `torch.autograd.grad` and an update by hand | the rows never trained | the next lookup raises |

The first three had one cause: the push waited for that optimizer's `step()`. In a sharded TorchRec model the call only declares the rows' optimizer.
So it now selects the mode that pushes on backward.

## Rejected: a stand-in of shape `[1, 1]`

It would suit `RowWiseAdagrad` with no special case. It would also mend code that sorts parameters by `ndim`, which now takes the stand-in for a bias:
in three such loops the rows were not initialized, not frozen, or followed the wrong group's schedule.
But the usual split into groups with and without weight decay goes by `ndim` too. The stand-in would change groups, and the optimizer
states in existing checkpoints would no longer load. So `RowWiseAdagrad` gets a spare matrix instead.

## Still unlike PyTorch, with no error

- The three loops above, a clamp of all weights, and clipping relative to a parameter's own norm.
- SAM or Lookahead inside one `step()`: the rows take plain steps. Across calls they raise.
- The rows follow a rate relative to the one that the optimizer was made with. `SGD(params)` under `OneCycleLR(max_lr=0.1)` takes them to
  a hundred times the table's rate. Taking `max_lr` as the full rate would break those who gave the table and the optimizer the same rate.

## Right in PyTorch, and refused

`p.grad = p.grad / 4`, `nan_to_num_`, a norm by `torch.cat` or `g * g`, `get_total_norm` under `DistributedDataParallel`, and schedule-free optimizers.
Each would need another rule, and each error names a form that works.
