# 0617: Three calls outlasted their timeout

**How it showed.** Without the catalog, `resume` of ten tables took 21 s of 3, and `writers` 3.7 s of 2. With the node paused, a forked child's first pull took 20 s of 1.

**Cause.** Each step got the whole timeout, and a child connected with that of `connect`.

**Fix.** Each of these calls has one deadline, and a child connects within it. `resume` looks at all its tables with one request, and goes by its own map if the catalog does not answer.

**Cost.** A child's first call may take a second to connect even if its timeout is shorter. Otherwise one with a timeout of 0 could never succeed.

**Test.** The three in `test_timeouts.py`.

**Attacked.** By reading, and by running its tests again. Nothing was found.
