# 5230: Two refusals stay, after a second reading

**Problem.** Two fixes had changed an older test each. A second reader judged whether that hid a needless break.

## A rate above twice the first ([5212](../bugs/5212-cyclic-lr-multiplied-the-rows-rate.md))

The test raised its rate fourfold by hand, and now doubles it. The manual of 0.5.0 already said to construct the optimizer with the peak rate, so the old test did not follow it. The test is about a factor above 1 that goes with a saved state, and still checks that. The refusal stays, and the upgrade guide has its step.

## A momentum that is a constant in a `plain=True` step ([5220](../bugs/5220-a-factor-in-a-declared-step.md))

The test's Lion computed `0.9 * mean + 0.1 * grad`. That program followed the manual, was right, and now raises. Its user gains nothing, so we looked for a way to let it pass.

| Option | Verdict |
|---|---|
| Allow any factor whose product is added to the state | `momentum.add_(grad * scale)` would then miss the rows in silence again. |
| Allow a factor if the calling code has the constant `1 - factor` | It is a guess, and passes `grad * 0.5`. |
| Watch all operations of the step, and allow a factor if the state was scaled by `1 - factor` | Sound, but every operation on the dense layers would go through Python. It was not built or measured. |
| Refuse, and name the way out | **Chosen.** One line puts the momentum into the group, without a change to the optimizer's code. |

The error and the upgrade guide now give that line, and `test_a_momentum_in_the_code_is_refused_until_the_group_has_it` holds both the break and its remedy.
