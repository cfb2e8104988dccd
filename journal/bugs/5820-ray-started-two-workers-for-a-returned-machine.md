# 5820: On Ray, a returned machine waited for two workers to start before it got its node

**Found by** `test_machines_whose_raylets_are_restarted_get_their_nodes_back`, which failed once on a busy machine.

**How it showed.** The returned machines refused connections for the test's 20 s. With three copies of the test on three busy cores, two failed, and the third took 17 s.

**Cause.** The launcher ran a task to list a new machine's folders, and only then started the actor that runs the node. Each needs a new worker of Ray's. The first took up to 15 s, and the second another 6 to 10 s.
We had suspected the new check of a returned node's cluster, which asked dead actors too. Timing each step of the launcher's round showed that it ran only after the nodes had started.

**Fix.** The actor lists the folders itself, so one worker is enough, and it starts even before Ray has noticed the loss. The same three copies then waited 2, 3 and 16 s. The last was Ray's time for that one worker.
A machine that has yet to answer is no longer taken for a spare, which could have held up the round for a minute while it waited for CPUs. The check of the cluster asks only the nodes in doubt.

**Test.** The one above, in `tests/integrations/test_ray_restarts.py`. It is unchanged, and fails without the fix only under load.
