"""Bugs that let a replica answer with rows that are too old."""

from planted.bug import GROUP, REPLICA, Bug, Edit, RustTest, Seeds, story

FRESHNESS = f"{REPLICA}/read/freshness.rs"
TRUST = f"{GROUP}/trust.rs"
LINE = "crates/node/src/rows/job_queue.rs"
READS = f"{REPLICA}/read/reads.rs"
STALE = "a stale replica takes itself for fresh"
# A majority goes on without a saved push. Timing decides which of four oracles is the first to see it.
# The false alarm is a halt over a worker's claim to that push, though only a minority of the disks is old.
FORGOTTEN = f"{STALE}|two that lack a push serve|two entries are committed|two leaders|a false alarm"

BUGS = [
    Bug(
        "ignores-own-pushes",
        "A replica answers a client before it has applied that client's last saved push.",
        [Edit(READS, "view.holds(&signed.claim)", "@ || true")],
        Seeds("OwnPushMissing"),
    ),
    Bug(
        "late-answer-counts",
        "An answer to an old question, held up by a pause, counts for the newest one.",
        [
            Edit(
                FRESHNESS,
                "|round| is_no_earlier(number, round.number)",
                "@ || true",
            )
        ],
        Seeds(STALE),
    ),
    Bug(
        "no-margin-for-clocks",
        "A proof lasts the whole 200 ms, on a clock that may run slow.",
        [Edit(FRESHNESS, "* 98 / 100", "")],
        RustTest(FRESHNESS, "a_proof_ends_in_time_on_a_clock_that_runs_two_percent_slow", "outlasts"),
    ),
    Bug(
        "acknowledges-at-commit",
        "The leader acknowledges a push while it alone knows that the push is committed.",
        [Edit(f"{REPLICA}/leader/answers.rs", "majority_knows(view, next)", "@ || true")],
        Seeds(STALE),
    ),
    Bug(
        "serves-while-replaying",
        "A replica serves as soon as it has read its checkpoint, before it is back in its group.",
        [
            Edit(
                READS,
                "self.proofs.cover(time)",
                "!view.engine.is_in_group() && view.machine.applied() > 0 || @",
            )
        ],
        Seeds(STALE),
    ),
    Bug(
        "empty-disk-votes",
        "A node that comes back empty takes up its old identity, and votes.",
        [Edit(f"{REPLICA}/node/maps.rs", " != Some(self.cx.process)", ".is_none()")],
        story("restarts", "two_that_lack_a_push_refuse_after_an_empty_disk", FORGOTTEN),
    ),
    Bug(
        "old-disk-votes",
        "A rebooted node trusts its disk, and votes without asking the others.",
        [
            Edit(
                f"{GROUP}/mod.rs",
                "meta.trust >= disk::Trust::Unproven",
                "meta.trust == disk::Trust::RolledBack",
            )
        ],
        story("restarts", "two_that_lack_a_push_refuse_after_an_old_disk_and_a_reboot", FORGOTTEN),
    ),
    Bug(
        "stale-mark-votes",
        "A replica that hears of a later life of its own goes on trusting its mark.",
        [Edit(TRUST, "self.distrust_disk(cx);", "")],
        story("old_disks", "two_that_lack_a_push_refuse_after_a_stale_mark", FORGOTTEN),
    ),
    Bug(
        "pull-passes-a-push",
        "A short pull goes ahead of the pushes that wait for the rows, too.",
        [Edit(LINE, "partition_point(|job| !is_pull(job))", "partition_point(|_| false)")],
        RustTest(LINE, "a_pull_that_passes_others_sees_every_push_before_it_and_so_do_they", "left == right"),
    ),
]
