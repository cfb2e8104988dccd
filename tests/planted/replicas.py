"""Bugs in who belongs to a group, who leads it, and how a new member gets its copy."""

from planted.bug import GROUP, REPLICA, Bug, Edit, Seeds, story

MEMBERS = f"{GROUP}/members.rs"
STEERING = f"{REPLICA}/leader/steering.rs"
ROWS = "crates/table/src/rows.rs"


NO_COMPLAINTS = Edit(f"{REPLICA}/elections/mod.rs", "|_| can_vote", "|_| can_vote && false")
NO_GIVING_WAY = Edit(
    f"{GROUP}/leading.rs", "Some(impasse) = due else", "Some(impasse) = due.filter(|_| false) else"
)

BUGS = [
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
                "EndReason::Abandoned },\n            Proof::Members,\n        );",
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
        "recover-erases-a-survivor",
        "`recover` gives up a node that is running and holds the group, since the operator cannot see it.",
        [Edit(f"{REPLICA}/node/roll_call.rs", "self.given_up.contains(node)", "@ && false")],
        story("disasters", "a_shard_that_the_operator_cannot_see_refuses_recover", "is not refused"),
    ),
]
