# Patches

These patches hold code that was tried and not merged. Each applies to the code of its day, and its entry has the measurements.

| Patch | Entry |
|---|---|
| [1560-a-later-throttle](1560-a-later-throttle.patch) | [What the latest fixes cost](../measurements/1560-what-the-latest-fixes-cost.md) |
| [1660-loops-without-pointers](1660-loops-without-pointers.patch) | [Row loops, and why the prototype's update takes 50 ns](../decisions/1660-row-loops.md) |
| [1751-a-bundle-for-each-step](1751-a-bundle-for-each-step.patch) | [Where a small step goes, and two savings that were not kept](../measurements/1751-where-a-small-step-goes.md) |
| [1751-the-kept-relay](1751-the-kept-relay.patch) | [Where a small step goes, and two savings that were not kept](../measurements/1751-where-a-small-step-goes.md) |
| [2193-a-window-that-stops-growing](2193-a-window-that-stops-growing.patch) | [Overload on full CPUs](../measurements/2193-overload-on-full-cpus.md) |
| [2493-a-checkpoint-during-the-copy](2493-a-checkpoint-during-the-copy.patch) | [A checkpoint during the copy was built, and left out](../decisions/2493-a-checkpoint-during-the-copy.md) |
| [2522-small-steps](2522-small-steps.patch) | [Warm buffers, and the gain that was lost](../measurements/2522-warm-buffers-and-the-lost-gain.md) |
| [2522-switches](2522-switches.patch) | [Warm buffers, and the gain that was lost](../measurements/2522-warm-buffers-and-the-lost-gain.md) |
| [4381-a-flush-before-each-result](4381-a-flush-before-each-result.patch) | [An ordinary end of a process loses no push](../decisions/4381-an-ordinary-end-loses-no-push.md) |
| [4430-drivers](4430-drivers.patch) | [Where the five rules meet splits and the upgrade](../reviews/4430-where-the-rules-meet.md) |
| [4580-sizes-that-are-no-int](4580-sizes-that-are-no-int.patch) | [The last silent differences from PyTorch](../decisions/4580-the-last-silent-differences.md) |
| [4631-more-turns-for-an-idle-node](4631-more-turns-for-an-idle-node.patch) | [More turns for a node that is nearly idle (not merged)](../decisions/4631-more-turns-for-an-idle-node.md) |
| [4741-no-rest-for-a-brisk-straggler](4741-no-rest-for-a-brisk-straggler.patch) | [Leaders rest when a zone returns (not merged)](../decisions/4741-rests-when-a-zone-returns.md) |
| [4761-switches](4761-switches.patch) | [A thread takes a stripe through all the jobs](../decisions/4761-stripes-side-by-side.md) |
| [4780-checkpoints-out-of-slow-periods](4780-checkpoints-out-of-slow-periods.patch) | [The tail of acknowledgements on disk is the disk's](../measurements/4780-the-tail-on-disk.md) |
| [4780-entries-ahead-of-the-sync](4780-entries-ahead-of-the-sync.patch) | [The tail of acknowledgements on disk is the disk's](../measurements/4780-the-tail-on-disk.md) |
| [4970-a-whole-window-on-a-detour](4970-a-whole-window-on-a-detour.patch) | [The promise check of 0.5.0](../reviews/4970-the-promise-check-of-0.5.0.md) |
| [5021-roofline](5021-roofline.patch) | [The servers' roofline, and five redesigns that did not pay](../measurements/5021-the-roofline-and-redesigns-that-did-not-pay.md) |
| [5022-loops](5022-loops.patch) | [Where a row's CPU goes on Emerald Rapids, and what moves it](../measurements/5022-where-a-rows-cpu-goes.md) |
| [5022-switches](5022-switches.patch) | [Where a row's CPU goes on Emerald Rapids, and what moves it](../measurements/5022-where-a-rows-cpu-goes.md) |
| [5024-sets-of-a-fleet](5024-sets-of-a-fleet.patch) | [Why a replica set stayed overloaded, and what cured it](../measurements/5024-why-a-replica-set-stayed-overloaded.md) |
| [5024-switches](5024-switches.patch) | [Why a replica set stayed overloaded, and what cured it](../measurements/5024-why-a-replica-set-stayed-overloaded.md) |
| [5028-the-first-model](5028-the-first-model.patch) | [The losses around `recover` in 0.4.0, and five rules against them](../reviews/5028-the-losses-around-recover.md) |
| [6100-a-second-pull-waits-for-the-first-push](6100-a-second-pull-waits-for-the-first-push.patch) | [What a first step costs beside a later one](../decisions/6100-what-a-first-step-costs.md) |
| [6053-a-model-of-513-servers](6053-a-model-of-513-servers.patch) | [One controller for the slowest sets (not merged)](../decisions/6053-the-slowest-sets.md) |
| [6053-one-controller](6053-one-controller.patch) | [One controller for the slowest sets (not merged)](../decisions/6053-the-slowest-sets.md) |
| [6053-shares-by-trial](6053-shares-by-trial.patch) | [One controller for the slowest sets (not merged)](../decisions/6053-the-slowest-sets.md) |
| [6210-a-witness-for-the-first-pull](6210-a-witness-for-the-first-pull.patch) | [A waiting worker asks a witness, and then probes](../decisions/6210-witnesses.md) |
