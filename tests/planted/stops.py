"""Bugs in what an orderly stop leaves on the disk in memory mode."""

from planted.bug import REPLICA, Bug, Edit, story

BUGS = [
    Bug(
        "stop-file-kept",
        "What a stop has written stays valid after the start that read it.",
        [
            Edit(
                f"{REPLICA}/storage/mod.rs",
                "let cleared = given_up.clear_record(out, disk, self.shard, Proof::InMemory);",
                "let cleared = self.journal.last_write();",
            )
        ],
        story("stops", "a_crash_after_the_next_start_does_not_bring_back_what_a_stop_left", "outlives"),
    ),
]
