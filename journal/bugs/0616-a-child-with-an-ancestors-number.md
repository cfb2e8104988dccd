# 0616: A forked child with the number of an ancestor hung

**How it showed.** The first process of a container forked into a new PID namespace, so both had the number 1. The child's push hung past all timeouts.

**Cause.** A process was known by its number, so the child used a runtime whose threads it does not have.

**Fix.** It is known by its number and a count of forks, which a hook raises in each child. The package and the native module ask the same function.

**Cost.** None.

**Test.** `test_a_forked_child_works_whatever_its_process_number`.

**Attacked.** By reading, and by running its tests again. Nothing was found.
