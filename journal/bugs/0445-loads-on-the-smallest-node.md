# 0445: Loads took a node of 64 MiB past its limit

**How it showed.** Four `load`s at once took it to 68 MiB.

**Cause.** Every node took parts of 17 MiB, because `load` sent 16. That is half of all that such a node has for buffers, and the log packs a part into as much again.

**Fix.** A small node takes an eighth of its slack and one MiB. `load`, `import`, `restore` and `follow` send at most 4 MiB at once.

**Cost.** The largest part is 5 MiB at 64 MiB, and 9 at 128. `load` makes four times the calls.

**Test.** `test_loads_that_are_under_way_stay_within_the_least_memory_limit`.

**Attacked.** By reading, and by running its tests again, which are as strict as they were. Nothing came of it.
