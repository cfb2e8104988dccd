"""Bugs in who belongs to a group, who leads it, and how a new member gets its copy."""

from planted.bug import GROUP, REPLICA, Bug, Edit, PythonTest, RustTest, Seeds, story

MEMBERS = f"{GROUP}/members.rs"
STEERING = f"{REPLICA}/leader/steering.rs"
DRAFTING = f"{REPLICA}/transfer/drafting.rs"
SOURCE = f"{REPLICA}/transfer/source.rs"
ROWS = "crates/table/src/rows.rs"


def second_hand_copy(loss: str) -> Edit:
    state = (
        f"{{ let mut state = view.machine.state().clone(); if out.counters.copies > 0 {{ {loss}; }} state }}"
    )
    return Edit(SOURCE, "view.machine.state().encode()", f"{state}.encode()")


KEPT = "replaced_replicas_that_come_back_keep_their_rows_until_the_shard_has_a_majority"
RESTARTED = "replaced_replicas_that_restart_before_their_last_checkpoint_keep_their_rows_and_serve_nothing"
NO_COMPLAINTS = Edit(f"{REPLICA}/elections/mod.rs", "|_| can_vote", "|_| can_vote && false")
NO_GIVING_WAY = Edit(
    f"{GROUP}/leading.rs", "Some(impasse) = due else", "Some(impasse) = due.filter(|_| false) else"
)

BUGS = [
    Bug(
        "two-voters-short",
        "Every voter that is given up is removed, until a minority of the replicas can save a push.",
        [Edit(STEERING, "!(1..=voters.len()).contains(&view.target().len())", "@ && false")],
        story("given_up", "the_voters_fall_only_one_short_however_many_nodes_are_given_up", "not one short"),
    ),
    Bug(
        "removed-voter-elects",
        "A voter counts until its removal is applied, though it has heard of no life that began since.",
        [Edit(f"{REPLICA}/view/mod.rs", "next.majority() == members.majority()", "@ && false")],
        story(
            "given_up",
            "a_stale_mark_from_the_moment_of_a_removal_makes_no_majority_with_the_removed_voter",
            "a false alarm|two entries are committed at one index",
        ),
    ),
    Bug(
        "tail-replaces-confirmed",
        "A recovering replica lets a witness's entries replace some that it has confirmed to a leader.",
        [Edit(f"{REPLICA}/trust/recovery.rs", "first_index > self.confirmed", "(@ || true)")],
        RustTest(
            f"{REPLICA}/trust/recovery.rs",
            "a_tail_replaces_nothing_that_was_confirmed_in_this_life",
            "a confirmed entry is replaced",
        ),
    ),
    Bug(
        "fragments-mixed",
        "A tail is put together from the fragments of two.",
        [Edit(f"{REPLICA}/link/fragments.rs", "it.id == id && it.bytes", "it.bytes")],
        RustTest(
            f"{REPLICA}/link/fragments.rs",
            "a_note_is_put_together_only_from_all_its_own_fragments_in_order",
            "two notes are mixed",
        ),
    ),
    Bug(
        "replaced-replica-deleted",
        "A replica deletes itself on the word of the one disk that `recover` has started from.",
        [Edit(MEMBERS, "cx.is_held_by_majority(members)", "@ || true")],
        story("retirement", KEPT, "deleted for one disk"),
    ),
    Bug(
        "relic-deleted-for-one-disk",
        "So does a node with a checkpoint, if the map shows no place for it.",
        [Edit("crates/replica/src/node/maps.rs", "self.cx.is_held_by_majority(members)", "true")],
        story("retirement", KEPT, "deleted for one disk"),
    ),
    Bug(
        "retirement-forgotten",
        "Replaced replicas that restart before their last checkpoint serve the old history again.",
        [
            Edit(
                MEMBERS,
                "self.trust.abandon_recovery();\n            self.save_meta(cx);",
                "self.trust.abandon_recovery();",
            )
        ],
        story("retirement", RESTARTED, "serves again|without a majority"),
    ),
    Bug(
        "reopened-without-the-map",
        "Replicas that were unreadable during a `recover` serve the old history again.",
        [
            Edit(
                f"{GROUP}/catching_up.rs",
                "replica.hear_members(cx, listed, Holder::Catalog);",
                "let _ = listed;",
            )
        ],
        story(
            "unreadable", "unreadable_replicas_that_missed_the_roll_call_learn_from_the_map", "saves pushes"
        ),
    ),
    Bug(
        "invitation-retires-no-record",
        "Unreadable replicas serve the old history again, though the new one has invited their nodes.",
        [Edit(f"{REPLICA}/node/frames.rs", "&members.history.replaced", "@[..0]")],
        story(
            "unreadable",
            "unreadable_replicas_that_missed_the_roll_call_learn_from_an_invitation",
            "saves pushes",
        ),
    ),
    Bug(
        "retiring-replica-feeds-a-copy",
        "A replica that retires passes on entries that were never committed.",
        [Edit(f"{GROUP}/mod.rs", "if self.leaves_history() {", "if false && self.leaves_history() {")],
        story(
            "orders", "a_replica_that_retires_sends_no_parcel_of_entries_alone", "two entries are committed"
        ),
    ),
    Bug(
        "retiring-replica-sends-a-piece",
        "A replica that retires names an entry as committed that never was.",
        [
            Edit(f"{GROUP}/mod.rs", "RowResult::Cut(_) if self.leaves_history()", "@ && false"),
            Edit(f"{GROUP}/mod.rs", "self.source = Source::default();", ""),
        ],
        story(
            "orders",
            "a_piece_that_is_cut_while_its_replica_retires_halts_nobody",
            "two entries are committed|a false alarm",
        ),
    ),
    Bug(
        "table-left-out-beside-a-log",
        "A checkpoint leaves a table out, though a start would skip that table's entries.",
        [Edit(DRAFTING, "is_overdue && !view.is_durable", "is_overdue")],
        story("orders", "no_checkpoint_that_goes_with_a_log_leaves_a_table_out", "would lose rows"),
    ),
    Bug(
        "checkpoint-ends-at-an-empty-table",
        "A checkpoint that leaves a table out lacks the older rows of the tables after it.",
        [
            Edit(
                "crates/table/src/manifest.rs",
                "(piece.from, to,",
                "(piece.from, to.max(Cursor::END),",
            )
        ],
        story("orders", "a_checkpoint_that_leaves_tables_out_has_the_rows_of_those_around_them", "are lost"),
    ),
    Bug(
        "unreadable-does-not-retire",
        "Replicas that were unreadable during a `recover` save pushes while its node is silent.",
        [Edit(f"{REPLICA}/given_up/mod.rs", "has_rows && meta.halted.is_none()", "@ && false")],
        story(
            "unreadable",
            "unreadable_replicas_stay_retired_over_a_restart_until_the_new_history_returns",
            "a replaced history",
        ),
    ),
    Bug(
        "retires-without-its-log",
        "A replaced replica's last checkpoint lacks the entries that it does not know to be committed.",
        [Edit(MEMBERS, "if self.shard != ShardId::CATALOG", "@ && false")],
        story("retirement", RESTARTED, "Lost"),
    ),
    Bug(
        "first-copy-of-five-replaces",
        "A copy that makes two of five takes the place of a checkpoint with more pushes.",
        [
            Edit(
                f"{REPLICA}/transfer/fetching.rs",
                "relic.updates > view.machine.state().updates",
                "@ && false",
            )
        ],
        story(
            "retirement",
            "of_five_a_checkpoint_with_more_pushes_outlives_the_first_copy",
            "Invented|Stale|Lost",
        ),
    ),
    Bug(
        "swaps-voters-at-once",
        "One entry adds a voter and removes another, so an old and a new majority need not meet.",
        [
            Edit(
                STEERING,
                "members.voters.push(learner.clone());",
                "members.voters.retain(|it| it.id == view.meta.id || view.target().contains(&it.node)); @",
            )
        ],
        story("members", "a_group_that_splits_during_a_move_has_one_majority", "two entries are committed"),
    ),
    Bug(
        "stands-under-old-members",
        "A candidate counts votes among members that it knows to have changed.",
        [Edit(f"{REPLICA}/trust/mod.rs", "members.index > view.meta.commit", "@ || true")],
        story(
            "members",
            "a_replica_whose_rows_lag_does_not_stand_among_the_four_of_a_move",
            "knows to be removed",
        ),
    ),
    Bug(
        "removed-replicas-return",
        "A removed replica begins again with the members it first had, and those that did so elect a leader.",
        [
            Edit(f"{GROUP}/mod.rs", "pub(crate) struct Replica {", "@ founders: Membership,"),
            Edit(f"{GROUP}/mod.rs", "shard,\n            trust,", "founders: meta.members.clone(), @"),
            Edit(
                MEMBERS,
                "let is_member = members.contains(self.meta.id);",
                "@ if !is_member && self.meta.members.index == 1 { return; }",
            ),
            Edit(
                MEMBERS,
                "self.end(cx, Fate::Removed);",
                """@ if self.founders.index == 1 {
                    *self = Self::founder(cx, self.shard, self.meta.id, self.founders.clone());
                }""",
            ),
        ],
        story(
            "members",
            "replicas_that_were_moved_away_stay_gone",
            "two leaders|two entries are committed|stale replica",
        ),
    ),
    Bug(
        "recover-asks-nobody",
        "A node starts a group anew on the operator's word, though it serves out of the operator's sight.",
        [Edit(f"{REPLICA}/node/orders.rs", "match self.call_the_roll(&order) {", "match Verdict::GoAhead {")],
        story(
            "disasters",
            "a_shard_that_the_operator_cannot_see_refuses_recover",
            "is not refused|stale replica",
        ),
    ),
    Bug(
        "hung-leader-stays",
        "A leader whose disk hangs goes on sending heartbeats.",
        [NO_COMPLAINTS, NO_GIVING_WAY],
        story(
            "failover",
            "a_leader_whose_disk_hangs_gives_way_though_it_follows_no_shard",
            "gives the workers no service",
        ),
    ),
    Bug(
        "slow-leader-stays",
        "No follower complains of its leader, which stays until it gives way by itself.",
        [NO_COMPLAINTS],
        story(
            "failover",
            "a_leader_that_gave_way_gets_the_lead_back_late_and_one_that_was_stopped_soon",
            "assertion failed",
        ),
    ),
    Bug(
        "stuck-leader-stays",
        "A leader that gets nothing done stays, unless its followers vote it out.",
        [NO_GIVING_WAY],
        Seeds("a sound majority does not serve", mode="--lasting"),
    ),
    Bug(
        "copy-replays-twice",
        "The last entry that a piece of a copy already holds is applied to it again.",
        [Edit(ROWS, "stamp < index", "stamp <= index")],
        Seeds("AppliedTwice"),
    ),
    Bug(
        "copy-skips-an-entry",
        "The first entry after a piece of a copy was cut is never applied to it.",
        [Edit(ROWS, "stamp < index", "stamp + 1 < index")],
        Seeds("Lost"),
    ),
    Bug(
        "copy-of-copy-loses-sessions",
        "A replica that was itself copied passes on no sessions.",
        [second_hand_copy("state.sessions = Default::default()")],
        Seeds("replicas differ"),
    ),
    Bug(
        "copy-of-copy-loses-members",
        "A replica that was itself copied passes on one voter too few.",
        [second_hand_copy("state.members.voters.retain(|voter| voter.id != view.meta.id)")],
        Seeds("replicas differ"),
    ),
    Bug(
        "recover-erases-a-survivor",
        "`recover` gives up a node that is running and holds the group, since the operator cannot see it.",
        [Edit(f"{REPLICA}/node/roll_call.rs", "self.given_up.contains(node)", "@ && false")],
        story("disasters", "a_shard_that_the_operator_cannot_see_refuses_recover", "is not refused"),
    ),
    Bug(
        "recover-when-turned-away",
        "`recover` takes a node that refuses its secret for dead.",
        [Edit("crates/admin/src/recover.rs", "|(_, silence)| silence.turned_away", "@ && false")],
        PythonTest(
            "tests/recovery/test_recover.py",
            "test_a_withdrawn_secret_is_named_and_erases_nothing",
            "nothing was changed",
        ),
    ),
    Bug(
        "recovers-twice",
        "An order is carried out though the group has been recovered since its plan was made.",
        [
            Edit(
                f"{REPLICA}/node/orders.rs",
                "_ if !follows(&listed) => return refuse(OUTDATED_PLAN),",
                "_ if true => {}",
            ),
            Edit(f"{REPLICA}/node/orders.rs", "self.check_source(&order)", "@.or(Ok::<(), &str>(()))"),
            Edit(f"{REPLICA}/node/orders.rs", "match self.call_the_roll(&order)", "match Verdict::GoAhead"),
        ],
        story(
            "two_recovers",
            "a_second_operators_order_is_not_carried_out_even_if_it_is_forced",
            "stale replica|a false alarm",
        ),
    ),
]
