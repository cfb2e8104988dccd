# 4383: The program of level 3 still speaks level 1

**Problem.** This round's changes need level 3. A program that speaks only levels 2 and 3 refuses every folder of level 1, and stored data must open in every later release.

| option | verdict |
|---|---|
| Speak 2 and 3, and migrate a folder of level 1 offline | A log of level 1 must still be replayed by that level's rules, so its code stays anyway. The migration would have to put one level entry at the same index of every replica's log, which only a leader can do. |
| Speak 1 to 3 | Chosen. An old folder opens unchanged, and `upgrade finalize` takes it to level 3 in one step. The samples of all four earlier formats are tested that way. |

What serves only running programs of 0.3.0 can be deleted later without touching that path. The simulator's `--upgrades` now starts from level 1 or 2, by the seed.

Messages have a third layout, named by the second bit of the head's length. The replicated state has a list of additions, as the map has, in place of one more variant with every earlier field.
Level 3 gets its golden bytes at the release.
