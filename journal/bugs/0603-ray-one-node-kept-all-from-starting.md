# 0603: On Ray, one node that could not start kept a majority from starting

**How it showed.** One of three machines had its port taken, and `start` raised "did not start".

**Cause.** Any node that ended within its first second was an error, also in a cluster that exists.

**Fix.** That holds only for a new cluster. Otherwise a node that has ended three times counts as absent, and the check for a majority decides.
No node that has ended is asked for the status, since what answers on its port may belong to another driver.

**Cost.** A restart in which no node can start takes two seconds longer to fail.

**Test.** `test_a_majority_is_enough_to_start`. `test_a_second_start_does_not_take_the_nodes_of_the_first_for_its_own` guards what the old error did right.

**Attacked.** By reading, and by running its tests again. Nothing was found.
