# 3608: The second try of `recover --force` gave up pushes

**Found by** the tester of the fix of 3603.

**How it showed.** Two disks had lost writes, and the chosen third restarted without its volume. The command went on from the others without asking, and 20 pushes were gone. After `--force all`, a second try also let a worker halt the shard.

**Cause.** Each survivor was compared with its own earlier count, and not with the plan's. The second orders did not leap.

**Fix.** A second try needs a source with at least the pushes of the first, and leaps if that did.

**Test.** Both tests of `test_second_tries.py`.
