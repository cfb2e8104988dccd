"""Bugs that let a replica answer with rows that are too old."""

from planted.bug import GROUP, REPLICA, Bug, Edit, RustTest, Seeds, story

FRESHNESS = f"{REPLICA}/read/freshness.rs"
ENOUGH_WITNESSES = "witnesses.len() >= settings.replicas as usize / 2"
TRUST = f"{GROUP}/trust.rs"
LINE = "crates/node/src/rows/line.rs"
READS = f"{REPLICA}/read/reads.rs"
REGROWTH = f"{REPLICA}/trust/regrowth.rs"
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
        "barrier-on-old-proof",
        "A leader passes a barrier on the proof that it already has, which may be 200 ms old.",
        [Edit(READS, "if self.proofs.has_proven(round)", "@ || self.is_fresh(view, arrived)")],
        story("failover", "a_leader_that_has_just_lost_its_majority_passes_no_barrier", "on an old proof"),
    ),
    Bug(
        "no-margin-for-clocks",
        "A proof lasts the whole 200 ms, on a clock that may run slow.",
        [Edit(FRESHNESS, "* 98 / 100", "")],
        RustTest(FRESHNESS, "a_proof_ends_in_time_on_a_clock_that_runs_two_percent_slow", "outlasts"),
    ),
    Bug(
        "rounds-restart-at-zero",
        "A restarted node numbers its questions as it did before.",
        [Edit("crates/replica/src/link/mod.rs", "Rounds::new(nonce)", "Rounds::new(0)")],
        Seeds("a round number is used again"),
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
        "trusts-forgotten-commit",
        "A restarted replica vouches for a commit index lower than the one it knew before.",
        [Edit(f"{REPLICA}/trust/mod.rs", "*committed >= started_at", "(@ || true)")],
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
        "lives-not-passed-on",
        "A replica tells no third one of another's life, so a new member may not know of it.",
        [
            Edit(
                f"{REPLICA}/trust/lives.rs",
                "*id == to || view.is_member(*id)",
                "*id == to || *id == view.meta.id",
            )
        ],
        story(
            "old_disks", "a_stale_mark_is_found_out_by_a_new_member_that_never_met_the_later_life", FORGOTTEN
        ),
    ),
    Bug(
        "life-in-memory-alone",
        "A voter whose disk hangs tells of a new life, and forgets that in a crash.",
        [Edit(TRUST, "cx.disk.mark_life(&mut cx.out, life,", "let _ = (life,")],
        story("old_disks", "a_stale_mark_is_found_out_though_the_witness_answered_from_memory", FORGOTTEN),
    ),
    Bug(
        "earlier-life-counts",
        "A vote counts though its sender is known to have had a later life.",
        [Edit(f"{GROUP}/notes.rs", "&& takes_part(&body)", "@ && false")],
        RustTest("crates/hostile/src/stories.rs", "a_vote_from_an_earlier_life_elects_nobody", "vote counts"),
    ),
    Bug(
        "lone-disk-stands",
        "A rebooted sole voter elects itself, though its group should have grown.",
        [Edit(REGROWTH, ENOUGH_WITNESSES, "@ || witnesses.is_empty()")],
        story(
            "old_disks",
            "a_rebooted_disk_from_when_its_replica_was_alone_waits_for_its_group",
            f"{FORGOTTEN}|an old disk elects itself",
        ),
    ),
    Bug(
        "promotion-forgotten",
        "A sole voter that restarts with a promotion in its log elects itself alone.",
        [Edit(f"{GROUP}/consensus.rs", "self.commit_own_change();", "")],
        story(
            "regrowth",
            "a_stale_mark_from_just_before_the_second_voter_does_not_lead_by_itself",
            "an old disk elects itself",
        ),
    ),
    Bug(
        "two-of-five-vouch",
        "Two rebooted voters vouch for each other, though their group should have grown to five.",
        [Edit(REGROWTH, ENOUGH_WITNESSES, "@ || !witnesses.is_empty()")],
        story(
            "regrowth",
            "two_old_disks_of_five_from_when_they_were_the_only_voters_do_not_serve",
            FORGOTTEN,
        ),
    ),
    Bug(
        "two-marks-of-five-vouch",
        "Two stale marks from just before a fourth voter's promotion are a majority of the three.",
        [Edit(f"{GROUP}/consensus.rs", "self.recount(cx);\n        self.stage", "self.stage")],
        story(
            "regrowth",
            "two_stale_marks_of_five_from_just_before_the_fourth_voter_elect_nobody",
            "an old disk elects itself|two entries are committed",
        ),
    ),
    Bug(
        "two-commit-past-the-fourth",
        "Two voters of five commit entries beyond the promotion of a fourth.",
        [Edit(f"{GROUP}/consensus.rs", "next_change(self.log()) != pending", "@ && false")],
        story("regrowth", "two_voters_commit_nothing_beyond_the_promotion_of_a_fourth", "two of five commit"),
    ),
    Bug(
        "new-leader-commits-with-two",
        "So does a new leader, since only an entry of its own can commit its predecessor's promotion.",
        [
            Edit(
                f"{GROUP}/consensus.rs",
                "self.elections.note_win(term);",
                "@ self.engine.count_among(self.machine.members());",
            )
        ],
        story(
            "regrowth",
            "two_voters_commit_nothing_beyond_the_promotion_of_a_fourth_from_an_earlier_term",
            "two of five commit",
        ),
    ),
    Bug(
        "fourth-compares-logs",
        "A fourth voter that cannot stand votes for no log shorter than its own.",
        [Edit(f"{GROUP}/consensus.rs", ".may_be_fourth()", "@ && false")],
        story("regrowth", "a_fourth_voter_with_the_longest_log_helps_to_elect_another", "no service"),
    ),
    Bug(
        "absent-third-vouches",
        "Two old disks of five take the word of a third voter that was away while the group grew.",
        [Edit(REGROWTH, "it.unproven", "@ && false")],
        story(
            "regrowth",
            "two_old_disks_of_five_do_not_serve_with_a_third_voter_that_missed_the_growth",
            FORGOTTEN,
        ),
    ),
    Bug(
        "recovering-witness-vouches",
        "Among three voters of five, a witness that is recovering itself counts like any other.",
        [Edit(f"{REPLICA}/trust/witnesses.rs", "unproven: self.recovery.is_some()", "@ && false")],
        Seeds("two entries are committed", mode="--turnover"),
    ),
    Bug(
        "votes-below-floor",
        "A recovering replica votes for a log shorter than one that it has heard of.",
        [Edit(f"{GROUP}/consensus.rs", "position < floor", "@ && false")],
        story("restarts", "hearing_of_a_push_is_not_holding_it", FORGOTTEN),
    ),
    Bug(
        "keeps-term-when-asked",
        "A leader goes on counting on what a recovering replica confirmed in its earlier life.",
        [Edit(TRUST, "&& is_new", "@ && false")],
        story(
            "restarts", "a_leader_does_not_count_what_a_recovering_replica_once_confirmed", "two of five hold"
        ),
    ),
    Bug(
        "echo-of-earlier-process",
        "An echo counts though it is of a round that this process never began.",
        [Edit(f"{REPLICA}/link/mod.rs", "self.rounds.has_begun(*round)", "@ || true")],
        RustTest(
            f"{REPLICA}/link/tests.rs", "an_echo_counts_only_for_the_process_that_asked", "left == right"
        ),
    ),
    Bug(
        "pull-passes-a-push",
        "A short pull goes ahead of the pushes that wait for the rows, too.",
        [Edit(LINE, "partition_point(|job| !is_pull(job))", "partition_point(|_| false)")],
        RustTest(LINE, "a_pull_that_passes_others_sees_every_push_before_it_and_so_do_they", "left == right"),
    ),
]
