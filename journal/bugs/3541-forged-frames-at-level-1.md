# 3541: Two forged frames

**Found by** the hostile tests, whose seeds drew other messages once level 1 had changed.

**How it showed.** A request for a tail after the largest index overflowed. And a frame of level 1 that held a request for the changes of several tables, or of none, could not be decoded.

**Cause.** An addition, and a list that was written in full where the first layout has one item.

**Fix.** The comparison subtracts instead. The first layout has the first item, which is all that a node must answer, and an empty list is malformed.

**Tests.** The attacks `splits` and `wire`.

The property tests now have a fixed seed too, as all other tests do, since a new input on CI's machine refuses work that did not cause the failure. `PROPTEST_RNG_SEED` searches further.
