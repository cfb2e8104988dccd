# 0830: Five tests had races or waits of their own

**How it showed.** None of them has failed by itself in its present form. They were found by reading the newest tests, and tried with delays put in. In each the test was wrong, and not the system. No limit, workload or seed is changed.

| Test | Race | Now |
| --- | --- | --- |
| `test_a_seed_that_restarts_during_init_founds_no_second_cluster` | It took 0.7 s for enough to start `init` and sync the seed's pledge. With less, no first cluster formed, and the test failed before its question. | The same steps are staged again, from empty disks, until the first cluster has formed. The second `init` is still tried once. |
| `test_two_of_three_nodes_serve_though_the_third_was_not_yet_given_up`, open | One node's folder was deleted before the other node was killed. If that outlasted the grace period of 2 s, the bug did not show, which fails an open test. A delay of 3 s there proved it. | Both are killed first. With the same delay, the bug shows. |
| `test_offers_of_an_open_session_do_not_stop_expiry`, open | It took 0.5 s for enough for the leader to begin to count. Without that wait the bug had once not shown: see [693](0693-open-offers-that-stop-expiry.md). | It waits until another row has expired. |
| `test_a_follower_with_a_train_token_follows_all_of_many_tables` | It waited for finite lags, and then read them once more. A lag is infinite again whenever the destination is not heard. It also passed if the follower had exited. | One wait, of the same 30 s, for 600 finite lags in one reading. |
| `a_read_token_writes_nothing_to_a_log` | Its wait for the logs to rest had no end. | It ends after `PATIENCE`. |

**Left as they are.**

- `test_init_right_after_a_sole_seed_has_returned_empty_makes_no_second_cluster` fails if the test itself stalls for about a second during its pause, since the cluster is then out of the seed's reach.
- `more_workers_than_sessions_are_all_served` is simulated with fixed seeds. It can change with the code, but not from run to run.
- Beside floods of a read token, a worker kept over half of its steps on an overloaded machine. The tests ask for a tenth.

**Cost.** About 3 s of test time.

**Attacked,** by reading and by running the four tests in Python. Each of the five is as strict.

- The first fails in 3 runs of 3 if a node forgets its pledge at a start, which undoes the fix of [430](0430-a-seed-that-restarts-during-init.md): the second `init` makes a healthy cluster. Only the staging is repeated, and each attempt reads only its own part of the log. A first cluster that never forms still fails it.
- Both open tests still fail at their last question, for the reason that they name. The row that the third waits for is none of those that it asks about.
- The fourth counts finite lags, so an infinite or missing one fails it. It no longer needs a second reading to agree, which nothing promises.
- The fifth has only gained a way to fail.
