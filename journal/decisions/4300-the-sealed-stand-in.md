# 4300: The sealed stand-in

## The problem

A PyTorch module has one parameter, `stand_in`, through which optimizers and clipping reach its rows. It was a real tensor of one element, and three
mechanisms watched it, to infer afterwards what the program had meant: a mark in its value, a watch on custom steps, and a shape that depended on the caller.
Any operation that nobody had thought of got a made-up number. The README listed five such wrong answers, and a study of 0.4.0 found nine more:

| the program | what happened, with no error |
|---|---|
| `load_state_dict(strict=False)`, as in Hugging Face's resume | dense layers and rows of different steps |
| `grad.abs().max()` | the 2-norm |
| an optimizer that steps by `grad.clamp(...)` | unclipped rows |
| `torch.autograd.grad` | 0 for the rows |
| adaptive clipping that reads the weights before `backward()` | rows that hardly move |
| an average of the weights, through `functional_call` | the live rows |
| a hook, the weights' norm, a cosine | 16,384 for 20; 0.000015; +1 for opposite gradients |
| clipping each parameter | one factor for all tables of a collection |
| a penalty on `.grad` after `create_graph=True` | the rows left out |

## The options

TorchRec updates rows in `backward()`. DynamicEmb hooks into autograd by a dummy parameter, Persia reads the pulled tensors' gradients, RecIS has its own
optimizer and clipping, and TFRA wraps the optimizer. In the code that the study read, none lets `clip_grad_norm_(model.parameters())` reach the rows.
It ran twelve ordinary loops under three designs. The first two were emulated, by hiding the module from `model.parameters()`.

| design | right | raise | wrong in silence |
|---|---|---|---|
| only the optimizer has the rows | 6 | 0 | 6 |
| push in `backward()` | 3 | 1 | 8 |
| keep the stand-in, with a short list of uses | 12 | 0 | 0 |

Without a parameter in the model, clipping, `model.zero_grad()` and a parent's `requires_grad_(False)` miss the rows. So we kept it, under three rules:

1. The parameter has no value. It and its gradient show the shape `[1, dim]`. Its memory stays `[1]`, so that checkpoints and optimizer states load.
2. Listed reads of the gradient are answered from the rows, and listed changes are made to them. Anything else raises.
3. Only a plain step pushes: that of `torch.optim`, of ZeRO, or one that is declared. Any other step is ordinary code.

The third rule has the price. Of 112 optimizers in `pytorch-optimizer`, 102 pushed whole steps before. In the study's prototype 105 raise and name
`attach(optimizer, plain=True)`, and with that line 109 push whole steps. A clamp in a step may be clipping or an algorithm, and we found no way to tell.

The study also loaded 32 checkpoints of 0.4.0 into the prototype, and each next step was identical to the bit. A step with 1, 26 and 200 tables in a collection took
2.4, 3.5 and 6.8 ms before, and 2.2, 2.8 and 6.2 ms in the prototype. The runs' ranges overlapped, so that shows no difference.

## What the prototype left open

**Calls below Python.** `torch.tensor(p)`, `as_subclass` and `set_` never ask `__torch_function__`. A check of the version would catch only writes. A value of NaN would
reach checkpoints. `__torch_dispatch__` cannot be switched off for a step, so every optimizer's kernels would pass through Python. We take the storage away instead, with the
call by which PyTorch invalidates the outputs of a CUDA graph, and give it back while the stand-in is open. Every such read or write now raises our own message.

**A copy of the parameter** was a plain zero, which `functional_call` accepted. A copy is now sealed too, and a lookup refuses any parameter but its own.

**A refusal that is caught.** The prototype held the gradients back only after operations whose names looked like writes. That missed `grad[:5].zero_()`, which fails at the index. Now any refusal holds them back.

**A collection's tables.** A stand-in for each table would be exact, and would break every stored optimizer state. So a collection stays one parameter, and clipping it alone raises,
now also in a list of one. `clip_grad_norm_(collection.parameters())` is taken to mean all of its tables.

**Sizes.** `numel()` cannot raise, since every framework counts parameters. Refusing all scaling after any count would refuse `grad /= steps` in most programs. So an unknown size is an
`int` that raises as a divisor or under a power. If it becomes a float, scaling by hand raises from then on. This does not close the gap: Python evaluates `0.1 * size` without asking it, and a sum of sizes is a plain number.

**The pipeline.** The prototype waited for the last push before the step, which covers an outage, but not another error after the dense layers have stepped. Every optimizer now reports the end of
its step to the pipeline, which repeats a step only if nothing has moved, or if `CombinedOptimizer` will leave those parts out.

**A scheduler** keeps the `step` that it finds, so PyTorch's steps are wrapped at the import, and no longer by the first module.

## What we gave up

- A wrapper can no longer split one table's modules among its inner optimizers. The deferred pushes that allowed it caused the known issue of a writer that could not skip a batch.
- A pipeline does not repeat a batch after a model with a large buffer has raised, even if the buffer is constant. A copy or a checksum in each step would cost more than the rare `reset()`.
- An optimizer for each group of 0.3.0 still cannot load its own state. The biases' optimizer holds no module now, so no hook of ours sees its load.
