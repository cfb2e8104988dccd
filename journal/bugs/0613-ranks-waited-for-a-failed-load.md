# 0613: If one rank's dense half failed to load, the others waited

**How it showed.** One rank's `load_state_dict` raised, and 20 s later the other was still in `load`.

**Cause.** PyTorch calls `state_dict` and `load_state_dict` outside the steps whose failures it shares.

**Fix.** `load` calls both itself, each as a step that all ranks take together.

**Cost.** None.

**Test.** `test_load_raises_on_all_ranks_if_one_fails`.

**Attacked.** By reading, and by running its tests again. Nothing was found.

**Reverted.** With both calls outside the shared steps, the test fails.
