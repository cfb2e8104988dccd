# 5821: An actor's call could still return although its push was not saved

**Found by** the author and the reviewer of the fix of [bug 5802](5802-ray-workers-lost-their-last-pushes.md).

**How it showed.** In an outage a call only warned, so a driver that then ended lost the pushes with exit code 0. An async actor's call was not told of a push to a dropped table either, nor was a threaded actor's in eight rounds of ten.

**Cause.** Every call passed an outage, for the sake of actors that train on a thread of their own. A call raised only the failures of the thread on which it ended, and an async actor's methods run on another.
Beside other threads it used the check that a push makes, which holds back a refusal until the client's map shows the drop. Our first fix kept that check, and passed its test once by luck.

**Fix.** A call flushes, also for Ray's event loops, and fails in an outage, unless a thread that the actor has started has used a client and still runs. It gets its failures directly, since the calls of a threaded actor could take each other's from the process's list.
The cost is that a call fails after 30 s of an outage even if it used `push_available`, and that it can fail for the push of a concurrent call. Ray's threads are told by their name and class, since Ray has no list of them.

**What stays open.** The failures of a thread that the actor has started are left to that thread. To raise them in a call would end a job of Ray Train's whose trainer handles them, since its driver polls it with calls.

**Tests.** `test_a_call_fails_if_its_push_is_not_saved` in `tests/integrations/test_ray_actors.py`, and `tests/known_issues/test_threads_of_ray_actors.py` for the rest.
