# 1090: All planted bugs are run, and six were missed

**Problem.** They had not been run in full since the many fixes of this round, which have shifted the simulator's dice and added second defences.

| commit | which | run | caught | missed |
|---|---|---|---|---|
| 3e2e1b9 | all | 278 | 273 | 5 |
| a9cc0c2 | all that stories catch, and those that were new or repaired or whose file or test had changed, but for the seeds | 148 | 147 | 1 |
| d14dbeb | all of the 292 that there was time for | 266 | 266 | 0 |

The 26 that were not run on d14dbeb are caught by Python tests, and neither those nor the files that they edit had changed since a9cc0c2. Of them, 11 were last caught there, and
15 on 3e2e1b9. All six misses are repaired. None showed a bug of the program, and only tests were changed.

| bug | why it was missed | repair |
|---|---|---|
| `stands-under-old-members` | A removal from three voters to two now counts before it is applied. With that rule off too, the old story fails. | A new story goes from four to three, where only the first rule holds: `a_replica_whose_rows_lag_does_not_stand_among_the_four_of_a_move`. |
| `retiring-replica-feeds-a-copy` | A retiring replica now also drops a piece that it has cut, and the story's entries went with a piece. With that rule off too, it fails. | A new story sends entries alone: `a_replica_that_retires_sends_no_parcel_of_entries_alone`. |
| `replaced-replica-halts` | The new members now dismiss a stranger that has halted for a loss of the history before. With that rule off too, the story fails. | Both are planted. |
| `wrapper-pushes-first` | The wrapper of the random loops is also recognised by the `step` that it names. With that rule off too, they fail. | `test_a_step_around_another_clips_the_rows` catches the same edit. |
| `ages-while-pushes-are-declined` | The edit now led to the branch that holds the age, so it was another bug, and the test failed at another line. | The leader forgets the push outright, and the test fails in the old words. |
| `early-commit-of-many` | It failed in other words: in 21 of 2,000 seeds two entries were committed at one index. The three that were tried pass without the bug. | Those words are expected. |

`reigns-are-alike` was caught, but in its words only by seed 1258 of `--rollbacks`, which `make test` does not reach. A story catches it now.

**Cost.** Two more stories.

**Second reader.** By reading only. Five of the six plant the same fault as before, and are caught by a test that reaches it. `replaced-replica-halts` now takes out two rules, so it shows less than it did.
