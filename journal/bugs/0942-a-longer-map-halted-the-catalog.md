# 0942: A map of former members with a higher version halted the catalog

**How it showed.** See [888](0888-former-members-with-a-longer-log.md).

**Cause.** A map gave way only to one that contradicted it. One beyond the catalog's log passed for one that the catalog had lost.

**Fix.** It also gives way to a map with a lower version, if that holds its last update and has a voter that it has not had since. No earlier map of its own could have both. The catalog sends its map whole, so nobody has to ask by version.

**Cost.** A node's version of the map can go down. A client that took the former members' map keeps it until the present one has passed that version, or it connects anew.

**The referee's alarm was no wrong answer.** Without this fix, `see_rollback_through` ended in "a shard serves without a majority". Only the two former replicas had halted. The three present voters were sound, held every push, and served.
The simulator expects a group to refuse once `status` calls it halted, and `status` does so for any one replica. The same happens in what 888 leaves open.

**Test.** `former_members_that_have_elected_many_leaders_give_way`. Its steps and numbers are unchanged, in a function that the story of the open bug shares.

**Attacked,** with a story, and nothing was found. Former members took a new voter, and had the lower version. No present node went back to their map, and no present replica ended. The catalog halts then, since a new voter is an update.
By reading, a map gives way only to one that descends from its last change of tables. The changed story has the same steps and numbers as before.
