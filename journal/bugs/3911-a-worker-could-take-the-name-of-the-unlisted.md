# 3911: A worker could take the name of the unlisted writers

**Found by** a tester of the clients.

**How it showed.** `connect(writer="(unlisted)")` succeeded, though that name stands for the writers that a restore could not list.

**Cause.** One check served all calls, and `forget_writer` must accept the name.

**Fix.** The client refuses to take it.

**Test.** `test_numbers_must_rise_and_need_a_writer`.
