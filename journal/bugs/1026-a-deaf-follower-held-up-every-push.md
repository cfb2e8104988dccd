# 1026: A follower that never heard the question held up every push

**How it showed.** `embedps-sim --lasting --seed 52000509` failed with "a sound majority does not serve". Every push had to ask for room, and one follower got nothing on the lane for small notes. The shard logged one push in 1.6 s.

**Cause.** A push waits for the word of any voter that keeps up, for two election timeouts at most. This one got the entries, and so kept up, but heard of each want only with the push's own entry. Each push waited anew.

**Fix.** A voter that has let a push wait in vain is not waited for in the next 30 s. A majority must still have room, and a refusal that comes in time still counts.

**Cost.** One push in 30 s still waits. In between that voter may be sent a push that it has no room for, as it could after each wait before. It then falls behind, within its limit.

**Test.** `a_follower_that_does_not_say_whether_it_has_room_does_not_hold_up_every_push`.

**Attacked.** In the simulator, the deaf follower had little memory and filled up within the 30 s. Its rows stopped within one block of 64 KiB of their share, and further pushes failed. That was with 4 seeds and 3 sizes. In three runs in which it heard every question, they stopped at the same size.
The scenarios `outgrown-node`, `unequal-memory` and `full-memory` held on real processes. No single lane was cut there.
