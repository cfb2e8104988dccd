# 4400: Tests wait for events

## The problem

CI refused six of nine submissions, each for another test on real processes. That is one failure in about 1,200 runs of a test, which no
number of repeats before a merge finds. The sandboxes removed what tests share. This entry is about the second cause: 204 sleeps outside
polling loops, of which nobody could tell whether they stood for a time or for an event.

## Failpoints

| Option | Verdict |
|---|---|
| `fail_point!` in the replica crate | No. That crate does no IO, and the simulator runs many nodes in one process, where a global registry would mix them. |
| The driver compares `Node::coverage` after each poll | **Chosen.** The hundred or so steps that the simulator counts become failpoints in 25 lines, with one name in both worlds. The price is that the node stops at the end of the poll, when the step's messages may or may not have left. |
| The crate's `pause` action | No. It blocks one thread, so the node's other threads go on answering pulls, and only code in the process can end it. |
| An admin request or HTTP route that arms a point, as etcd has | No. It would be a new surface in the protocol, and commands have no server. |
| `return(FILE)`, where the test creates the file to arm the point | **Chosen.** A rename claims it, so exactly one of all processes is caught, and the test learns which. The process stops itself, and the test can kill or resume it. |

A cargo feature cannot depend on the profile, so the `fail` crate is always compiled, and `cfg!(debug_assertions)` removes every use of it.
A small program built from `failpoints.rs` both ways had the string `FAILPOINTS` only with debug assertions. The harness skips by that string.

A stopped restore loses its lease in the end, so a point can also just note that it was reached.

## Barriers

`steady_leader`, `fresh_status`, `sizes_heard` and `map_spread` read only `status --json`, so they work on a release build too. Two fields
were missing: each node's `map_version`, and `heard_s`, the age of its last announcement at the catalog's leader. The leader reports those ages
only once it takes reservations, by the same predicate, so `init` can wait for that ([bug 3910](../bugs/3910-a-test-took-a-decline-for-a-verdict.md)).

`steady_leader` does not insist on the node that the catalog prefers. A node on busy cores turns the lead down, so that would have been a new
source of failures. A leader that has stayed for longer than a handover takes counts too.

## The sleeps

The guess was that most of them race. Read one by one, about twenty stood for an event that a test can see. The rest are times: the bound on
staleness, a grace period, the length of an outage, a pace, or a watch that nothing happens. Those are now `elapse(seconds, reason)` with the
same durations. Where a sleep was both, such as a lease and then an announcement, the barrier follows it.

Some times still stand for events that nothing shows, such as a push that has reached a leader whose followers are paused. If such an event is
late, the test passes without its fault, and does not fail. The tests of recovery, old disks, writers, PyTorch and overload were being rewritten, so their
56 sleeps only got their reasons. A few of those could be events, such as the wait for the map in `test_tombstones.py`.
The lint sees neither the scripts that tests hold in strings, nor `tests/promises`, which shares no code with the harness.

**One test never reached its step.** The test of a shard that is recovered during a restore's last step paused the catalog and slept for 3 s.
A failpoint in that step was not reached in 90 s, because an earlier check of names also needs the catalog. The test had accepted
either outcome "on a loaded machine". It now has both moments as cases, and requires the second to end with the tables in place.

**The conversion itself emptied three Ray tests for a while.** Their tasks called `elapse`, which Ray's workers cannot import, so they held no CPU and
the tests still passed. A new wait for the CPUs to be taken showed that. It was first mistaken for the error, and taken back.

## Tests that bound a time

The rule said that no test asserts on speed. Those that do hold a call to its own timeout or to its promise not to wait, or compare a
worker's rate with and without a flood. No replacement as strict was found for them:

- Making the calls ahead of it endless, so that a call which waits behind them fails, would pass a call that waits for ten seconds.
- Ending the fault at the old bound, and requiring that the call has failed by then, depends on the same clock.
- Taking the time that the process waited for a core off the measured time would also hide a longer timer, and so ease the test under load.
- A count of CPU time in place of a rate was tried for another flood, and [a second reader found it weaker](../reviews/3548-leads-and-weaker-tests.md).

They stay, and CONTRIBUTING.md now says what is allowed.

## The earlier failures

The fixes of bugs 4030 to 4033, 4045, 4046 and 1840 were read again, and none waits for a time. Seven more places sent `SIGSTOP` to a command,
follower or gateway and went on, as in bug 4045. They now use `pause`. The memory bound of bug 4047 is again a test that must pass, with one thread too, and only
the missing answer is an expected failure.
