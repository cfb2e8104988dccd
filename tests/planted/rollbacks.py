"""Bugs in how a rollback is noticed, and in what may pass for one."""

from planted.bug import GROUP, REPLICA, Bug, Edit, RustTest, Seeds, story

ROLLBACKS = f"{REPLICA}/trust/rollbacks.rs"
TRUST = f"{GROUP}/trust.rs"
PARTING = f"{REPLICA}/trust/parting.rs"
HISTORY = "crates/protocol/src/history.rs"
MAP = "crates/protocol/src/map.rs"
CLAIMS = "crates/client/src/core/claims.rs"
TAMPERED = "crates/hostile/src/stories.rs"
OWN_PUSHES = "a worker misses its own pushes after a rollback"
OLD_STATE = "an old state is served|takes itself for fresh"
FORMER_MEMBERS = "former_members_that_know_only_each_other_are_found_before_they_serve"
FORMER_GROUP_LIVES = f"{OLD_STATE}|a term has two leaders|two entries are committed|a false alarm"

BUGS = [
    Bug(
        "claim-is-an-index",
        "A claim counts as held by any state that has reached its index.",
        [Edit(HISTORY, "end.covers(position)", "end.index >= position.index")],
        Seeds(OWN_PUSHES, mode="--rollbacks"),
    ),
    Bug(
        "tables-of-any-map",
        "A shard takes the tables of a map that does not descend from the one that it has its own from.",
        [Edit(f"{REPLICA}/leader/tables.rs", "Verdict::Contradicted => false", "@ || true")],
        story(
            "tables", "a_shard_drops_no_table_for_a_catalog_that_has_gone_another_way", "has dropped a table"
        ),
    ),
    Bug(
        "tables-of-a-forgetful-map",
        "A shard takes the tables of any map that is too far on to say where it came from.",
        [Edit(f"{REPLICA}/leader/tables.rs", ".is_some_and(|Descent", ".is_none_or(|Descent")],
        story(
            "tables",
            "a_shard_drops_no_table_for_a_map_that_has_forgotten_where_it_went_another_way",
            "has dropped a table",
        ),
    ),
    Bug(
        "never-halts",
        "A leader that lacks a claim only declines its holder, and serves everybody else.",
        [Edit(TRUST, "if self.view(cx).lacks_entry(&loss.claim)", "@ && false")],
        Seeds("a shard neither serves every worker nor refuses", mode="--rollbacks"),
    ),
    Bug(
        "halts-without-commit",
        "A leader that lacks a claim halts at once, though it may only be deposed.",
        [Edit(TRUST, "self.propose(cx, Command::Halt(loss), Bytes::new());", "self.halt(cx, loss);")],
        Seeds("a false alarm"),
    ),
    Bug(
        "forged-claim-halts",
        "A client's claim is believed without its signature.",
        [Edit(ROLLBACKS, "view.env.is_genuine(shard, signed)", "@ || true")],
        story("rollbacks", "a_forged_claim_halts_nothing", "a forgery is believed|a false alarm"),
    ),
    Bug(
        "serves-before-catalog",
        "A replica that has restarted serves before the catalog has answered.",
        [Edit(f"{GROUP}/catching_up.rs", "replica.trust.begin_probation(replica.meta.trust);", "")],
        story("rollbacks", "a_shard_serves_nothing_older_than_the_catalog_has_recorded", OLD_STATE),
    ),
    Bug(
        "stands-on-arrival",
        "Nodes that start together elect their leaders at once, though they may be former members.",
        [Edit(f"{REPLICA}/trust/arrival.rs", "self.is_recent() && self.has_past", "@ && false")],
        story("rollbacks", FORMER_MEMBERS, FORMER_GROUP_LIVES),
    ),
    Bug(
        "silent-nodes-not-called",
        "The catalog calls on a silent node only after the grace period.",
        [
            Edit(
                f"{REPLICA}/catalog/steward.rs",
                "env.now, period * 2, node",
                "env.now, map.settings.grace, node",
            )
        ],
        story("rollbacks", FORMER_MEMBERS, FORMER_GROUP_LIVES),
    ),
    Bug(
        "former-nodes-not-called",
        "The catalog calls on no node that has left the map.",
        [Edit(f"{REPLICA}/catalog/steward.rs", "former.iter()", "@.take(0)")],
        story(
            "former", "former_members_that_have_left_the_map_are_found_before_they_serve", FORMER_GROUP_LIVES
        ),
    ),
    Bug(
        "idle-branch-halts",
        "Former members halt the present ones by a mere election.",
        [Edit(PARTING, "last_update.filter(|_| is_stranger", "@ && false")],
        story("former", "former_members_that_have_only_elected_leaders_give_way", "a sound group halts"),
    ),
    Bug(
        "any-branch-is-dismissed",
        "Former members are dismissed though they have saved pushes.",
        [
            Edit(PARTING, "match lacking.next()", "@.filter(|_| false)"),
            Edit(f"{GROUP}/members.rs", "self.view(cx).has_entry(last_update)", "@ || true"),
        ],
        story("former", "former_members_that_have_saved_a_push_are_not_dismissed", "given up in silence"),
    ),
    Bug(
        "full-replica-copies-unheard",
        "A replica without room erases its log as soon as it hears of a longer one.",
        [
            Edit(
                f"{GROUP}/notes.rs",
                "self.ask_if_held(cx, from, committed);",
                "@ self.skip_what_does_not_fit(cx, self.view(cx).proven_position(), committed);",
            )
        ],
        story(
            "rollbacks",
            "a_replica_without_room_to_load_keeps_the_pushes_that_the_others_have_lost",
            "given up in silence",
        ),
    ),
    Bug(
        "unlisted-replica-ends",
        "A replica deletes itself as soon as a map does not list it, whatever it has saved.",
        [Edit(f"{GROUP}/members.rs", "_ if self.may_have_forked_from(cx, &members)", "@ && false")],
        story(
            "former",
            "former_members_that_have_saved_a_push_keep_their_rows_when_they_get_the_present_map",
            "given up in silence",
        ),
    ),
    Bug(
        "logged-push-proves-nothing",
        "Former members show only what they know to be committed.",
        [Edit(f"{REPLICA}/consensus/log.rs", "self.last_update > commit", "@ && false")],
        story(
            "former",
            "former_members_keep_a_push_that_only_their_lost_leader_knew_to_be_committed",
            "given up in silence",
        ),
    ),
    Bug(
        "unjudged-replica-ends",
        "Rows that nobody can judge are deleted, though no member would know of their pushes.",
        [Edit("crates/protocol/src/map.rs", "earlier.is_majority(|id| !self.contains(id))", "@ && false")],
        story(
            "former", "former_members_keep_their_pushes_while_they_cannot_read_them", "given up in silence"
        ),
    ),
    Bug(
        "present-catalog-is-dismissed",
        "A replica of the catalog gives way to former members though it has taken new voters.",
        [Edit(f"{REPLICA}/machine/apply.rs", "!self.state.members.is_voter(voter.id)", "@ && false")],
        story(
            "former", "busy_former_members_leave_the_present_catalog_alone", "the present catalog is harmed"
        ),
    ),
    Bug(
        "copy-replaces-unjudged-checkpoint",
        "A copy takes the place of a former member's checkpoint that the members cannot check.",
        [Edit(f"{REPLICA}/node/relics.rs", "is_sure: true, ..", "..")],
        story(
            "remains",
            "status_tells_how_to_be_rid_of_a_checkpoint_that_nobody_can_judge",
            "given up in silence",
        ),
    ),
    Bug(
        "checkpoint-proves-nothing",
        "A shard goes on though a former member's checkpoint has pushes that it lacks.",
        [Edit(f"{REPLICA}/machine/state.rs", "head.position), reign.is_some()", "@ && false")],
        story(
            "remains",
            "former_members_whose_checkpoints_have_pushes_halt_the_shard",
            "serves without a push",
        ),
    ),
    Bug(
        "damaged-log-proves-nothing",
        "A shard goes on though a former member's damaged log shows pushes that it lacks.",
        [Edit(f"{REPLICA}/node/relics.rs", "trace.cluster == map.cluster", "@ && false")],
        story(
            "traces", "former_members_whose_damaged_logs_show_pushes_halt_the_shard", "serves without a push"
        ),
    ),
    Bug(
        "copy-replaces-unjudged-log",
        "A copy takes the place of a former member's log that the members cannot check.",
        [Edit(f"{REPLICA}/node/relics.rs", "given_up.may_have_remains_of(shard, from)", "@ && false")],
        story("traces", "no_copy_takes_the_place_of_remains_whose_log_is_not_judged", "given up in silence"),
    ),
    Bug(
        "higher-index-is-never-dismissed",
        "Former members with a higher index halt a shard that has all their pushes, and more.",
        [Edit(PARTING, "is_mapped_to_other_branch(view, members)", "@ && false")],
        story("remains", "former_members_that_have_outgrown_a_shards_log_give_way", "a sound group halts"),
    ),
    Bug(
        "more-pushes-overrule-the-map",
        "An idle shard's present member gives way to former ones that have saved pushes.",
        [Edit(PARTING, "is_mapped_to_other_branch(view, members)", "(@ || true)")],
        RustTest(
            f"{REPLICA}/trust/tests.rs",
            "more_pushes_make_a_replica_give_way_only_to_members_that_its_map_lists",
            "member is deleted",
        ),
    ),
    Bug(
        "new-voter-is-only-placement",
        "A node takes a new voter of the catalog for a change that its map may give up.",
        [Edit(f"{REPLICA}/node/maps.rs", "map.catalog.members.is_voter(voter.id)", "@ || true")],
        RustTest(
            f"{REPLICA}/node/maps.rs", "a_map_with_a_new_voter_does_not_give_way", "the wrong map gives way"
        ),
    ),
    Bug(
        "present-map-gives-way",
        "A map gives way to another though its catalog has taken new voters.",
        [
            Edit(f"{REPLICA}/node/maps.rs", "map.catalog.members.is_voter(voter.id)", "@ || true"),
            Edit("crates/protocol/src/peer/nodes.rs", "!self.voters.contains(&it.id)", "@ && false"),
            Edit(f"{REPLICA}/machine/apply.rs", "!self.state.members.is_voter(voter.id)", "@ && false"),
        ],
        story(
            "former",
            "the_present_map_does_not_give_way_to_that_of_busy_former_members",
            "a present member is deleted",
        ),
    ),
    Bug(
        "unchecked-helps-a-proof",
        "A replica that waits for the catalog serves nothing, but vouches for another.",
        [Edit(f"{GROUP}/notes.rs", "status.trusted && status.checked", "status.trusted")],
        story("rollbacks", "a_shard_serves_nothing_older_than_the_catalog_has_recorded", OLD_STATE),
    ),
    Bug(
        "report-overwrites",
        "The catalog takes any report in place of the claim that it has.",
        [Edit(HISTORY, "self.checked == *recorded", "(@ || true)")],
        RustTest(
            HISTORY, "a_report_from_another_reign_replaces_only_the_claim_that_it_has_checked", "assertion"
        ),
    ),
    Bug(
        "replaced-claim-halts",
        "A claim from a history that `recover` has replaced halts its successor.",
        [Edit(HISTORY, "else if history.replaces(claim.history)", "@ && false")],
        story(
            "rollbacks",
            "what_given_up_nodes_acknowledge_halts_nothing_and_its_worker_is_told",
            "a false alarm",
        ),
    ),
    Bug(
        "loss-without-warning",
        "After `recover`, a client drops the claim of a lost push without a word.",
        [
            Edit(
                "crates/client/src/core/routes.rs",
                "self.outputs.push(Output::Lost(shard))",
                "drop(Output::Lost(shard))",
            )
        ],
        Seeds("a worker is not warned of its loss", mode="--rollbacks"),
    ),
    Bug(
        "resends-across-recover",
        "A push that was sent before `recover` is sent again in a new session.",
        [Edit("crates/client/src/core/window.rs", "cx.now - sent.at < ended", "@ || !ended.is_zero()")],
        RustTest(
            "crates/client/src/core/tests/pushes.rs",
            "only_a_push_first_sent_after_recover_is_sent_again_in_a_new_session",
            "assertion",
        ),
    ),
    Bug(
        "reigns-are-alike",
        "Every leader draws the same reign, so a term and an index pass for an entry.",
        [Edit(f"{GROUP}/consensus.rs", "Reign(cx.rng.random())", "Reign(cx.rng.random::<u32>() & 0)")],
        story("former", "former_members_that_have_saved_a_push_are_not_dismissed", "given up in silence"),
    ),
    Bug(
        "twin-logs-spliced",
        "A follower takes entries from a second leader of a term.",
        [Edit(f"{REPLICA}/consensus/log.rs", "positions.any(is_twin)", "@ && false")],
        RustTest(TAMPERED, "an_append_from_a_second_leader_of_a_term_halts_its_follower", "are spliced"),
    ),
    Bug(
        "peer-claim-ignored",
        "A replica goes on though another has committed a different entry in the place of its own.",
        [Edit(ROLLBACKS, "claim.position.index <= view.meta.commit", "@ && false")],
        RustTest(
            TAMPERED,
            "a_follower_halts_when_its_leader_has_committed_another_entry_in_the_place_of_its_own",
            "two histories go on",
        ),
    ),
    Bug(
        "late-record-ignored",
        "A shard that has begun to serve unchecked is never held to the catalog's record.",
        [Edit(TRUST, "self.challenge(cx, Loss { claim: recorded, holder: Holder::Catalog });", "")],
        story(
            "rollbacks",
            "a_shard_that_started_without_the_catalog_is_checked_when_that_returns",
            "goes unnoticed",
        ),
    ),
    Bug(
        "newer-map-ignored",
        "A catalog that has gone back goes on, though nodes hold a newer map.",
        [Edit(f"{REPLICA}/node/catalog.rs", "maps.iter().for_each", "maps.iter().take(0).for_each")],
        story("rollbacks", "the_nodes_halt_a_catalog_that_has_gone_back", "goes unnoticed"),
    ),
    Bug(
        "claim-fits-any-shard",
        "A claim that one shard has signed counts as genuine at another.",
        [Edit(HISTORY, "shard.0.into()", "u64::from(shard.0) & 0")],
        RustTest(
            HISTORY, "a_signature_fits_one_claim_of_one_group_under_a_key_that_is_still_held", "keys.accept"
        ),
    ),
    Bug(
        "forgotten-claim-passes",
        "A claim that is too old to be checked counts as held.",
        [
            Edit(
                HISTORY,
                "forgotten_through {\n            Verdict::Forgotten",
                "forgotten_through { Verdict::Held",
            )
        ],
        RustTest(HISTORY, "a_claim_from_before_the_list_neither_passes_nor_proves", "left == right"),
    ),
    Bug(
        "keeps-newest-claim",
        "A client drops its claim for that of a push which did not carry it.",
        [Edit(CLAIMS, "*taken > first_sent", "@ && false")],
        RustTest(
            CLAIMS, "another_reigns_claim_stays_until_a_push_that_carried_it_is_acknowledged", "left == right"
        ),
    ),
    Bug(
        "table-ids-repeat",
        "A catalog that has gone back gives the ID of a forgotten table to a new one.",
        [Edit(MAP, "1 + u64::from(self.lineage.last().reign.0)", "1")],
        RustTest(MAP, "a_catalog_that_has_gone_back_gives_a_new_table_another_id", "given out again"),
    ),
    Bug(
        "recover-keeps-later-term",
        "After a halt, `recover` keeps the branch with the later term, and not the one with the pushes.",
        [Edit("crates/admin/src/remains.rs", "is_ahead && !has_halted", "is_ahead && (true || has_halted)")],
        RustTest(
            "crates/admin/tests/judgements.rs",
            "after_a_halt_the_branch_with_the_most_pushes_is_kept_and_not_the_later_term",
            "are given up",
        ),
    ),
    Bug(
        "elected-again-leads-on",
        "A leader that lacks a committed entry, and cannot commit its halt, is elected for ever.",
        [Edit(ROLLBACKS, "if term < view.meta.term", "@ && false")],
        story("rollbacks", "a_leader_that_can_commit_nothing_halts_when_it_is_elected_again", "never end"),
    ),
    Bug(
        "halts-before-second-election",
        "A leader halts when a follower shows it the same entry twice, though it may only be deposed.",
        [Edit(ROLLBACKS, "if term < view.meta.term", "if term <= view.meta.term")],
        RustTest(
            TAMPERED,
            "a_leader_that_lacks_a_committed_entry_does_not_halt_by_itself_within_its_term",
            "a false alarm",
        ),
    ),
]
