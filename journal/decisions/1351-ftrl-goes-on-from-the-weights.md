# 1351: FTRL goes on from the weights that a row has

**Problem.** FTRL solves each weight anew from `z` and `n`, as `w = (sign(z) l1 - z) / ((beta + sqrt(n)) / lr + l2)`. So the next push forgot
any weight that did not fit the state: after `assign`, `load`, an import from another optimizer, or an initializer other than zeros.
By the same formula, `set_lr` rescaled every weight at its next push, and so did an import from an FTRL table with other settings.

**Options.**

| option | assigned | initial | other settings | `set_lr` | cost |
|---|---|---|---|---|---|
| The sender derives `z`, and assigns whole rows | only if it knows the present rate | no | with a second rule | no | three times the bytes |
| The sender marks the state as "to be derived" | yes | no | with a second rule | no | a magic value in exports |
| The shard refits `z` at each push, if it does not give the weight | yes | yes | yes | yes | a root and a division for each weight; not measured |

The first was the plan, and only the last was built. A model that is loaded, trained for a step and then given a tenth of the rate would otherwise still
have lost nine tenths of its weights.

A state that fits keeps its bits, so a float32 table that is trained from zeros at one rate computes what it did. A weight of zero is left alone,
since every `z` up to `l1` gives it. With float16 storage the rounded weight now counts, as it does for the other optimizers.

**Old logs.** Replicas replay from different checkpoints, so an old entry must give its old bits. The sender therefore sets a bit in the action of
FTRL's gradients, and only those refit (`crates/table/tests/ftrl.rs`). An old program would take that bit for damage, which is why folders have format 7.
