# 0953: A leader with a very slow disk kept its shard

**How it showed.** `embedps-sim --lasting --seed 31003091` failed with "a sound majority does not serve". n0's syncs took half a second, and it led a shard for good. That saved 4 pushes in 30 s and failed 171, though both followers were sound.

**Cause.** A leader is voted out if its delay is three times what its heirs usually reach. A passing fault had taken theirs to 0.24 and 1.6 s.
Such a peak fades only while no leader is held up, because workers go at the pace of the busiest node, and the others then look better than they are. So the slow leader itself kept the peaks that excused it.

**Fix.** Each frame says whether its sender's own disk explains its delay, and such a leader keeps no peak from fading. The reason for keeping it does not hold for disks: a follower's has the same work as its leader's, so one that is as slow shows that at once.

**Cost.** One byte in a frame. The peaks take some seconds to fade, and the leader stays until then.
Beside a leader that is held up by its CPU or its uplink they still stay: see [1028](1028-open-old-peaks-excuse-a-slowed-leader.md).

**Test.** `a_shard_leaves_a_leader_with_a_slow_disk_though_its_followers_were_once_slower`, which took the place of a replay of the seed. `leaders_stay_when_all_disks_are_equally_slow` guards the other side.

**Attacked.** In the simulator, with three to five nodes whose syncs took 30 to 600 ms, each its own time, fixed or passed round every 5 s: no election in 90 s, with three seeds each. One slow disk beside two slowed CPUs cost one election. All of that is as without the fix.
Three real nodes with syncs of 50 to 400 ms, changed twice, voted no leader out in 72 s of overload. For its story see [1196](../reviews/1196-three-stories-had-been-eased.md).
