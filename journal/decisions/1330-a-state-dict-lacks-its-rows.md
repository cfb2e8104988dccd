# 1330: A state_dict lacks its rows

**Problem.** `load_state_dict` said "All keys matched successfully" and left the rows as they were: a "best model" read -4 where
PyTorch's read -1. `dcp.save` wrote none of a model's rows, and nothing said so until the day of the load.

| option | outcome |
|---|---|
| Put the rows into the `state_dict` | Not built. They do not fit in a worker, and one worker's load would take back everybody's rows. |
| Have restarting workers give `strict=False` | Not built. They would lose the check of all other keys. |
| A flag on the module | Not built. A job that set it for its restart would also load a best model in silence. |
| Extra state that refuses to be pickled | Not built. It breaks `{k: v.cpu() ...}`, and saving only the dense layers is legitimate. |
| A missing key `rows`, and a block `keep_rows()` | Chosen. |

**The missing key is not enough.** `dcp.load(model.state_dict())` fills the tensors in place and never calls the module. So the stand-in in a
`state_dict` is a tensor subclass, which `torch.distributed.checkpoint` asks what to read and to write. It raises for the first and warns for the second.
Its copies and pickles are plain tensors, so files need no class of ours. That leaves one gap: cloned tensors are saved without the warning. Loading them into the model still raises.

**What I guessed wrong.** I took a context variable to cover `async_save`. On PyTorch 2.6 another thread writes the very same tensor, and warned in spite of
`keep_rows`. The tensor now remembers whether it was made in the block.
