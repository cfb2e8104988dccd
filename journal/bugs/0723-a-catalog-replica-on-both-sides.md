# 0723: Busy former members deleted a replica of the present catalog

**How it showed.** Two former members served a job for a minute, and gave up their third voter, which was a present one too. When the cut ended, that node lost its replica of the catalog, with 4 seeds of 4. With 3 of them both catalogs halted.

**Cause.** The side whose members had the higher index counted as the present one. An index only tells who was busier.

**Fix.** The present side is the one that has taken a new voter, as in [436](0436-the-present-map-gave-way.md).

- That is an update of the catalog's log too. So former members cannot dismiss the present ones, and end when those dismiss them, whatever the index.
- A map gives way to one with a voter that it has never had, if it has no update of its own.
- A replica of the catalog ends at a peer's word only if those members [would know](0722-an-unreadable-former-replica.md) of all that it has saved. Otherwise it waits for its node's map.
- The catalog takes its own members from no other node's announcement.

**Cost.** A node's report names the catalog's voters.

**Test.** `busy_former_members_leave_the_present_catalog_alone`, unchanged, and the planted bug `present-catalog-is-dismissed`.

**Attacked.** With new stories. Former members with a longer log still halt the catalog ([888](0888-former-members-with-a-longer-log.md)). No test failed any more without the rule of [436](0436-the-present-map-gave-way.md) alone. `a_map_with_a_new_voter_does_not_give_way` does, with the planted bug `new-voter-is-only-placement`.
