# 0111: Timeouts hold while nodes hang

With two of a shard's three nodes paused, `snapshot(timeout=1)` raised after 12.7 s, `restore(timeout=3)` after 9.2 s, and
`changes(timeout=3)` after 4.1 s. Killed nodes hid this, because they refuse at once.

## Causes

- The deadline was looked at only between attempts, and each attempt had a patience of its own: 5 s for a request, 2 s for a map.
- A snapshot that had failed waited to release its cut on the very shard that it had failed on, behind a renewal that hung too.
- A restore found the catalog's leader by a survey, which waits 2 s for any node that hangs, and first met all the seeds, which took 2 s more.

## Decision

- A caller's patience now ends the requests that are under way. Each still has a second, so a tiny timeout works on a cluster that is well.
  A newer map is fetched beside the requests, so it cannot use up their time.
- A failed snapshot spends half a second on releasing cuts, and a failed restore a second or so on dropping its tables. The leases do the rest.
- The catalog's voters are asked for a map, which only a leader answers, and the survey runs beside that. Merely cutting the survey off would
  have made one paused node fail every restore with a short timeout. The change itself still goes to one node only.
- From the step that puts its tables in place, a restore waits at least 5 s for each answer. Being late is better there than being in doubt.
- `changes` is cut off by the call's timeout, and not by that of its attempts, so a page on a slow link can still take longer than one attempt.

A restore's check for room still waits 2 s for a node that hangs. It fails nothing, and a shorter wait would skip nodes that are only slow.
But the repeated check paused the nodes just as a restore began, and 6 of 15 then overran by those 2 s. The shards are now asked beside that wait, so that their timeout
runs meanwhile. The same probe then gave at most 1.03 s. No test holds that, since it would have to time a second.

## A follower with too few rights

Where the copies existed, `follow TABLE` with a read token for `--to` warned for ever. It now exits if the first taking of its writer's name
is refused. A token that has been withdrawn fails at the handshake instead, and all errors after the start are still tried again, so secrets
can be replaced under a running follower.

## A test that leaned on the delay

The test of a `recover` during a restore's last step paused only the catalog's leader, and wiped a shard 3 s later. The two surveys had kept the
restore there for 4 s. Now it finished under the next leader, rightly, before the wipe. The test now pauses a majority of the catalog, and asserts
the same.
