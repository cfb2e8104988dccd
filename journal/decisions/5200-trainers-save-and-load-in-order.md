# 5200: Trainers delete last, and take the rows back last

**Problem.** Testers lost a checkpoint's rows in seven ways under Lightning and Hugging Face's Trainer ([5200](../bugs/5200-a-link-took-the-best-rows.md) to [5207](../bugs/5207-an-earlier-resume-ruined-a-checkpoint.md)). In most, the trainer owned the order of writes and deletions, and we had assumed one.

## Saving

| For Hugging Face's Trainer | Verdict |
|---|---|
| A better callback | None runs before the Trainer deletes, and none runs on SIGTERM. |
| A subclass that saves the rows first, in place | A kill leaves a partial folder for as long as a snapshot takes, and `get_last_checkpoint` picks it. Saving a step again destroys the old checkpoint first. |
| A subclass that writes in a hidden folder, syncs and renames | **Chosen.** It must work out the best checkpoint's path again, and do the rotation and the upload itself. |

The rows stay in the subfolder `rows`, so the callback's checkpoints resume. The subclass overrides four private methods, and is tested with transformers 5.27 only.

## Loading

Only an object's own `load_state_dict` can tell whether a state fits.

| Option | Verdict |
|---|---|
| Compare keys and shapes first | It misses whatever a hook, an optimizer or an `extra` refuses. |
| Try the load, undo it, restore the rows, and load again | It was our first plan, since no caller would change. But a loader that skips ahead in its `load_state_dict` would skip twice. |
| Load once, before the rows, and undo that on a failure | **Chosen.** It keeps a copy of the dense layers on the host meanwhile, as `load` does. |

Lightning loads by itself, in several stages, so the rows wait until it has finished. It has no hook for that moment: `on_train_start` and its kin never come after `lr_find`. We wrap its connector's `resume_start` and `resume_end`.
Our copy of the dense layers is then not loaded, since it would undo what the module's `on_load_checkpoint` had changed.
