# 3950: Two identical swaps counted as one

**Found by** trying [a lead](../reviews/3860-what-came-of-the-leads.md).

**How it showed.** A swap's request was lost, and another client swapped the same names meanwhile. Both calls returned, but the names were exchanged once.
The repeat of a swap that had timed out was wrong in both directions: it took a rival's swap for its own, and it made its own again if a rival had swapped back.

**Cause.** Without an answer to each copy of its request, the client [guessed from the map](3368-a-change-of-a-table-was-made-twice.md): a change that shows has been made.
That is right for a change whose second application does nothing. A second swap undoes the first.

**Fix.** At level 2 a swap has a random key, and the catalog keeps the keys of its last 256 swaps in its replicated state. Its answer to any copy says whether a swap with that key was made.
A repeated call sends the same request again. The request also names the version of the map from before it, so the catalog can tell when it may have forgotten the key, through `recover` or later swaps. The call then raises.

**Not chosen.** Only to raise would not help, since nobody could then find out whose swap shows. In the map, the keys would survive `recover`, but every node would carry them, and rival maps would have to merge them.

**Tests.** `test_two_swaps_that_both_return_cancel_out_though_a_request_is_lost` and the two `test_a_repeat_*` in `tests/test_changes_made_once.py`, and the story in `swaps.rs`. One in `tests/test_old_releases.py` swaps at level 1.

**Cost.** Level 2 gains one kind of edit, and the catalog's checkpoint grows by up to 5 KB. Until an upgrade is finalized, a swap takes two more requests, and the client still guesses. So does a client of release 0.3.0.
