use bytes::Bytes;
use embedps_protocol::peer::Body;
use embedps_protocol::{Command, Holder, Loss, Membership, Position, Reign, ReplicaId};

use super::*;
use crate::stage::Stage;
use crate::testing::{Scene, member, position};

const JOINED: Stage = Stage::Joined { started_at: Position { term: 1, index: 1, reign: Reign(0) } };

fn trusted() -> (Scene, Trust) {
    let scene = Scene::new();
    let trust = Trust::new(scene.env.now, &scene.links);
    (scene, trust)
}

#[test]
fn a_recovering_replica_neither_votes_nor_stands_nor_serves() {
    let (mut scene, mut trust) = trusted();
    let view = scene.view();
    let rights =
        |trust: &Trust| [trust.floor().is_some(), trust.is_eligible(&view), trust.can_prove(&view, &JOINED)];
    assert_eq!(rights(&trust), [true; 3]);
    trust.begin_recovery(view.env.now, 7);
    assert_eq!(rights(&trust), [false; 3]);
}

#[test]
fn after_a_restart_it_serves_only_once_it_has_applied_what_the_catalog_recorded() {
    let (mut scene, mut trust) = trusted();
    trust.begin_probation(disk::Trust::Current);
    trust.hear_record(scene.view().claim_at(position(3)));
    let serves = [2, 3].map(|_| {
        scene.apply(Command::Noop, Bytes::new());
        let (view, out, _) = scene.parts();
        trust.advance_probation(&view, out, &JOINED);
        trust.can_prove(&view, &JOINED)
    });
    assert_eq!(serves, [false, true]);
}

#[test]
fn nobody_is_told_of_a_new_life_before_it_is_synced() {
    let (mut scene, mut trust) = trusted();
    scene.meta.lives = trust.begin_life(&scene.view(), 5);
    assert_eq!(trust.lives_for(&scene.view(), ReplicaId(2)).of(ReplicaId(1)), 4);
    trust.take_synced(&scene.view());
    assert_eq!(trust.lives_for(&scene.view(), ReplicaId(2)).of(ReplicaId(1)), 5);
}

#[test]
fn a_leader_halts_for_a_lacking_entry_only_if_it_is_elected_again() {
    let (mut scene, mut trust) = trusted();
    let loss = Loss { claim: scene.view().claim_at(position(2)), holder: Holder::Client };
    let halts = [1, 1, 2].map(|term| {
        scene.meta.term = term;
        trust.note_lacked(&scene.view(), loss.clone()).is_some()
    });
    assert_eq!(halts, [false, false, true]);
}

#[test]
fn a_former_member_is_dismissed_only_by_one_that_has_its_last_update() {
    let mut scene = Scene::new();
    let (view, out, _) = scene.parts();
    for (index, reaction) in [(1, Reaction::Dismiss(position(1))), (2, Reaction::Read)] {
        let (body, shown) =
            (Body::Parting { last_update: position(index), is_sure: true }, (view.applied_claim(), None));
        assert_eq!(Parting::default().judge_note(&view, out, &JOINED, member(9).id, shown, &body), reaction);
    }
}

#[test]
fn more_pushes_make_a_replica_give_way_only_to_members_that_its_map_lists() {
    let mut scene = Scene::new();
    // They are no newer than its own members, and were set in another reign.
    let members =
        Membership { voters: (4..=6).map(member).collect(), reign: Reign(7), ..scene.meta.members.clone() };
    let body =
        Body::Dismissed { members: members.clone(), last_update: position(1), is_sure: true, pushes: 1 };
    let react = |scene: &mut Scene| {
        let ((view, out, _), shown) = (scene.parts(), (members.claim(), None));
        Parting::default().judge_note(&view, out, &JOINED, member(4).id, shown, &body)
    };
    assert_eq!(react(&mut scene), Reaction::Ignore, "a listed member is deleted");
    scene.map_mut().shards[0].members = members.clone();
    assert_eq!(react(&mut scene), Reaction::GiveWay(&members));
}
