# 4410: A second tester of the PyTorch layer and of exits

**Problem.** [4300](../decisions/4300-the-sealed-stand-in.md) sealed the stand-in, and [4381](../decisions/4381-an-ordinary-end-loses-no-push.md) made `os._exit(0)` close the clients. A tester who wrote neither
read both, and ran about 55 ordinary loops beside an `nn.Embedding` twin. No listed operation on the stand-in gave a wrong row. The silent differences were all in code that never touches it.

| the program | what happened, with no error | now |
|---|---|---|
| `module.weight = ...`, for pretrained or tied weights; `max_norm` | PyTorch stored the attribute, and no lookup used it | raises |
| `reset_parameters()` on every module that has it, between folds | the next fold had rows that had seen its labels | raises once the module has trained |
| `state_dict()[key].copy_(...)`, or `nn.init` on it | only the dense layers changed | raises outside `keep_rows()` |
| a lax load of the replaced module's `weight` | the pretrained rows were dropped, with a warning | raises outside `keep_rows()` |
| a fused step under a `GradScaler` | the gradients stayed 65,536 times too large, for a log or a later step | unscaled, as in PyTorch |
| `resume()` every few batches of a replay | each call began the count of 32 again | only a replay that has ended begins again |
| the example, killed in its last save | the next run exited with 0 and no final checkpoint | it replays one batch, and saves |

## The four cases that 4300 left silent

- **The best model inside `keep_rows()`** was a wrong answer, and the documented resume led to it. The block now covers only the loads before its thread's next push.
  A count for each table would spare a frozen model that is loaded later. That is rare, and a block of its own allows it.
- **A collection's `parameters()`** are all its tables' weights in TorchRec too, so one factor is right. `parameters(recurse=False)` means each layer by itself, and clipping it now raises.
  A loop that picks layers by having no children still gives a collection one factor, since its call cannot be told from the first.
- **Clipping in a declared step** stays as it is. The user gets there only by an error that says so. LAMB clips with the same operations with which NovoGrad steps, so no check can tell them apart.
- **Sizes** stay a wrong answer, and are in the README. A size that is no `int` would catch `0.1 * size`, but break `json.dumps`. A sum that stays marked would refuse
  `100 * trainable / total`, which programs print at their start. No true number exists, and `numel()` cannot raise.

## Exits that race

A client was taken off the list of open ones before it was closed. So a second exit found nothing to do, and ended the process with 0 while the first still waited for a push.
A second SIGTERM does that, and so does a timer that calls `os._exit(0)` to cut a slow exit short. Six of eight such orders failed. A client now stays listed until it is closed, and each exit closes it.

A close waited for the last push in the background, while another thread's step could still hand it the next. When a thread called `os._exit(0)` beside a loop with `prefetch` or a pipeline,
8 of 12 runs lost that step, and said so. A close now refuses new pushes first.

`os._exit(0)` also left a snapshot unfinished, could not be pickled, and hung in a signal's handler if its thread had the lock of the background's queue. That lock is now reentrant.
A handler can still interrupt the holder of a lock that the sending thread needs. The last wait now has a limit, so that case ends with the code 1 after about a minute. It has no test.
