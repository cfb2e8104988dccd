"""Bugs in what an orderly stop leaves on the disk in memory mode."""

from planted.bug import GROUP, REPLICA, Bug, Edit, story

STOP = f"{GROUP}/log.rs"

BUGS = [
    Bug(
        "stop-file-kept",
        "What a stop has written stays valid after the start that read it.",
        [
            Edit(
                f"{REPLICA}/storage/mod.rs",
                "let cleared = given_up.clear_record(out, disk, self.shard);",
                "let cleared = self.journal.last_write();",
            )
        ],
        story("stops", "a_crash_after_the_next_start_does_not_bring_back_what_a_stop_left", "outlives"),
    ),
    Bug(
        "stop-file-cleared-late",
        "A replica enters its group before the disk has forgotten its last stop.",
        [Edit(STOP, "!cx.saving && self.view(cx).is_meta_synced()", "!cx.saving")],
        story(
            "stops",
            "a_start_waits_for_the_disk_to_forget_the_stop_for_longer_than_for_the_catalog",
            "Lost|stale replica|a false alarm",
        ),
    ),
    Bug(
        "stop-file-of-rows-only",
        "A stop leaves out the entries that the replica does not know to be committed.",
        [
            Edit(
                STOP,
                "self.stage = Stage::Whole;",
                "@ self.engine = super::Engine::out(super::Log::after(self.applied_position()));",
            )
        ],
        story(
            "stops",
            "a_stop_keeps_entries_that_two_followers_of_five_have_only_confirmed",
            "two entries are committed",
        ),
    ),
    Bug(
        "stop-file-cleared-alone",
        "A replica gives up what its stop has written before it hears a majority.",
        [Edit(STOP, "if !self.view(cx).hears_majority()", "@ && false")],
        story("stops", "a_crash_of_each_node_while_it_is_alone_loses_nothing", "a voter does not catch up"),
    ),
    Bug(
        "stop-ends-early",
        "A stop is over before the rows are on the disk.",
        [Edit(STOP, "!self.owes_checkpoint(cx)", "(@ || true)")],
        story("stops", "in_memory_the_whole_cluster_stops_and_comes_back", "no service"),
    ),
]
