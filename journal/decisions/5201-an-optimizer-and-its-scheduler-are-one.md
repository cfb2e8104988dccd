# 5201: An optimizer and its schedulers are loaded as one

**Problem.** A resume merged saved settings with the program's, and four bugs came of it ([5208](../bugs/5208-a-saved-rate-without-its-scheduler.md) to [5211](../bugs/5211-torchrecs-optimizers-could-not-resume.md)).

| Option | Verdict |
|---|---|
| Load all settings, as PyTorch does | The manual lets a restart change the rate. |
| Bring the saved rate back if the program constructs the same one | A warm-up that is not in `extra` begins again, and multiplies that rate by 100. |
| Bring it back if any state in `extra` has `_last_lr` | The prototype. It misses schedulers from other packages, and takes one optimizer's scheduler for another's. On a rollback it reset the rate under a running scheduler. |
| Bring back what training changed, only with the very schedulers that were saved, and otherwise touch nothing | **Chosen.** A rate that was set by hand is lost at a restart. |

A scheduler is whatever in `extra` holds the optimizer. A checkpoint records their keys and classes, the groups, and the bounds that the schedulers had put into them. Any difference is refused.

We meant to load all settings with a scheduler. That would have refused, or ignored, a new `weight_decay` or `fused`, which 0.5.0 took rightly. So a setting that never changed during the saved job stays the program's.

One exception remains. Optimizers from other packages keep state in their groups, such as a count of steps or an estimated distance. Of those, whatever has changed is loaded without a scheduler too, except for what PyTorch's schedulers write.
A hook around each step could tell exactly what the optimizer writes, but it would run in every step, and 0.5.0's checkpoints lack that record.
