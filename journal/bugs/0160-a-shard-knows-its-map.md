# 0160: A catalog that was rolled back deleted rows in a sound shard

**How it showed.** Five nodes. The catalog's three went back to old disks, and a job made tables there before the other two had
returned. A shard with only one of the old disks caught that replica up and gave it the lead. All its replicas then dropped a table
that the old catalog had never had. Nobody had run `recover`.

**The cause.** A leader took the tables of its node's map whenever their version was higher. Versions grow in random steps, so a
catalog that has gone another way soon passes the true one. `adopt_map` guards a node, but not a shard that another node leads.

**The fix** is `group/tables.rs`. The entry that changes a shard's tables names its map's claim, and the replicated state keeps it, so it
survives restarts, copies and elections. A leader follows only a map that holds that claim, or one whose history has replaced the claim's,
which is what `recover` makes. Otherwise it goes on with the tables that it has, confirms no restore, takes no cut, and shows the claim
to the catalog, which halts if it lacks it. So the shard is a witness even if no node has the true map any more.

A map remembers only 32 reigns. To pass a claim that it has forgotten would leave the bug to a catalog that has had so many leaders, and to
refuse it would stop a shard that was down for so long. So the catalog, which remembers 1,024, says in its answer to a report which of the
claims came before its map. The leader then renews its claim.

**Not chosen:** a list of dropped tables in the map. It has no bound, since a shard may be away for any time.

**What is left.** `recover` still drops the tables that no map which it saw has, as its plan says. A shard of 0.2.0 has no claim until its
first leader has a map with the same tables, and until then follows as it did.

**Tests.** `test_a_catalog_that_was_rolled_back_deletes_no_rows_in_a_sound_shard`, and the stories in `tables.rs`.

**Cost.** A new kind of entry, which 0.2.0 cannot read, and some 20 bytes behind the state in a checkpoint's head. The old forms are still
read. `Recorded` has two more fields. A shard logs one entry more in 16 reigns of the catalog, and one that has missed 32 takes
new tables only once the catalog has answered.

**Attacked.** A second reader rolled the catalog back on real processes, made a rival table of the same name, and ran `recover`: with all nodes, with one away, before the true map had returned, and twice with another
rollback in between. Afterwards every shard took new tables, rates, snapshots and restores. Only the run that could not see the true map lost its table, as its plan said. Three nodes of 0.2.0 with data were upgraded in both durabilities, all at once and one by one, and lost nothing.
The planted bug `newer-map-ignored` is still caught. The claim was renewed too late: see [273](0273-a-claim-that-was-renewed-too-late.md).
