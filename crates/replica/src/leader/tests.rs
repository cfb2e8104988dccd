use std::sync::Arc;

use bytes::Bytes;
use embedps_protocol::{
    Answer, Batch, Change, Command, Decline, Epoch, HistoryAge, Level, PushTag, Refusal, ReplicaId,
    SessionId, Team, WriterOp, WriterState,
};
use embedps_table::{Growth, batch};

use super::*;
use crate::asker::{Asker, Route};
use crate::grants::Congestion;
use crate::machine::Applied;
use crate::memory::Memory;
use crate::push::Proposal;
use crate::reserve::Reserve;
use crate::testing::{Scene, TABLE, gradient, member, tag};
use crate::view::Presence;
use crate::{ConnectionId, Output, RowJob};

const ASKER: Asker = Asker {
    connection: ConnectionId(0),
    id: 0,
    route: Route::Direct,
    epoch: Epoch::SOLE,
    team: Team::UNCONFINED,
};

/// A push that deletes a row needs no memory.
fn deletion() -> Bytes {
    [&batch::Action::Delete.header(TABLE, 0, 1)[..], &7u64.to_le_bytes()].concat().into()
}

fn elected() -> (Scene, Leader, SessionId) {
    let mut scene = Scene::new();
    let (session, leader) = (scene.open_session(), Leader::new(1, 1, scene.env.now));
    (scene, leader, session)
}

fn submit(scene: &mut Scene, leader: &mut Leader, tag: PushTag, batch: Bytes) {
    let asker = Asker { epoch: Epoch::of(scene.view().range()), ..ASKER };
    let push =
        Proposal::Push { tag, writer: None, claims: [].into(), tables_version: 1, batch, screened: None };
    let (view, out, _) = scene.parts();
    leader.take_in(&view, out, &Reserve::new(0), asker, push).unwrap();
}

/// Appends the next entry, and returns its command.
fn admit(scene: &mut Scene, leader: &mut Leader) -> Option<Result<Command, Decline>> {
    let (view, out, links) = scene.parts();
    let entry = leader.admit_next(&view, out, &Memory::default(), links)?.entry;
    Some(entry.map_err(Result::unwrap_err).map(|Vetted { command, payload, .. }| {
        scene.append(command.clone(), payload);
        command
    }))
}

#[test]
fn pushes_are_vetted_against_the_end_of_the_log() {
    let (mut scene, mut leader, session) = elected();
    let entries = [0, 0, 2, 1].map(|sequence| {
        submit(&mut scene, &mut leader, tag(session, sequence), deletion());
        admit(&mut scene, &mut leader).unwrap()
    });
    let (first, second) = (tag(session, 0), tag(session, 1));
    assert_eq!(
        entries,
        [Ok(Command::Push(first)), Ok(Command::Repeat(first)), Err(Decline::Gap), Ok(Command::Push(second))]
    );
}

#[test]
fn a_push_that_queued_through_a_split_is_declined_and_keeps_its_sequence_number() {
    let (mut scene, mut leader, session) = elected();
    submit(&mut scene, &mut leader, tag(session, 0), deletion());
    let epoch = scene.halve_range();
    assert_eq!(admit(&mut scene, &mut leader), Some(Err(Decline::WrongEpoch(epoch))));
    // Its only ID went to the child.
    submit(&mut scene, &mut leader, tag(session, 0), Bytes::new());
    assert_eq!(admit(&mut scene, &mut leader), Some(Ok(Command::Push(tag(session, 0)))));
}

#[test]
fn an_applied_push_is_answered_only_once_a_majority_know_that_it_is_committed() {
    let (mut scene, mut leader, session) = elected();
    submit(&mut scene, &mut leader, tag(session, 0), deletion());
    admit(&mut scene, &mut leader);
    let Applied { entry, outcome, .. } = scene.apply_next().unwrap();
    leader.handle_applied(&entry, outcome);
    let age = HistoryAge { history: Default::default(), at_least: Default::default() };
    let mut answer = |knows| {
        scene.hear(2).knows = knows;
        leader.answer_next(&scene.view(), &mut Congestion::default(), age, false)
    };
    assert!(answer(entry.position.index - 1).is_none());
    assert!(
        matches!(answer(entry.position.index), Some((_, Ok(Answer::Saved { claim, .. }))) if claim.claim.position == entry.position)
    );
}

#[test]
fn a_push_beyond_the_room_is_weighed_then_asked_for_and_refused_if_one_voter_declines() {
    let (mut scene, mut leader, session) = elected();
    submit(&mut scene, &mut leader, tag(session, 0), gradient());
    assert_eq!(admit(&mut scene, &mut leader), None);
    let [Output::Rows(_, RowJob::Weigh { ticket, .. })] = scene.out.outputs[..] else {
        panic!("it is not weighed")
    };
    leader.handle_weighed(ticket, Growth { bytes: 100, ..Growth::default() });
    assert_eq!(admit(&mut scene, &mut leader), None);
    let want = leader.account().want_of(&scene.view(), ReplicaId(2)).unwrap();
    assert_eq!(want.bytes, 100);
    scene.hear(2).room.answer = Some((want.id, false));
    assert_eq!(
        admit(&mut scene, &mut leader),
        Some(Ok(Command::Refuse(tag(session, 0), Refusal::OutOfMemory)))
    );
}

#[test]
fn new_tables_go_into_the_log_once() {
    let (mut scene, mut leader, _) = elected();
    scene.map_mut().tables.version += 1;
    assert!(matches!(leader.follow_tables(&scene.view())[..], [Command::TablesOf(..)]));
    assert_eq!(leader.follow_tables(&scene.view()), []);
}

#[test]
fn a_shard_that_has_lost_the_forgetting_of_a_name_stops_its_writer() {
    let is_stopped = |has_forgotten: bool| {
        let (mut scene, mut leader, _) = elected();
        scene.apply(Command::Level(Level::THIRD), Bytes::new());
        let name: Arc<str> = "w".into();
        let forget = WriterOp::ForgetId { name: name.clone(), seen: u64::MAX, next_id: 1 };
        // These are the last job's positions, or those of a next job that was quicker than the map.
        let writer = WriterState { name: name.clone(), holder: None, positions: vec![(TABLE, 5)] };
        let raise = WriterOp::Raise { writers: vec![writer] };
        for op in has_forgotten.then_some(forget).into_iter().chain([raise]) {
            scene.apply(Command::Writers { op: op.into(), max_bytes: u32::MAX }, Bytes::new());
        }
        scene.map_mut().edit(&Change::WriterIdForgotten { team: Team::UNCONFINED, name, next_id: 1 });
        for command in leader.follow_tables(&scene.view()) {
            scene.apply(command, Bytes::new());
        }
        let writers = &scene.machine.state().writers;
        writers.after("").next().unwrap().positions == [(TABLE, Batch::UNKNOWN_POSITION)]
    };
    assert_eq!([false, true].map(is_stopped), [true, false]);
}

#[test]
fn a_lost_voter_is_removed_only_while_a_majority_of_the_rest_are_there() {
    let mut scene = Scene::new();
    scene.hear(3).standing = Presence::Lost;
    assert_eq!(steering::next_members(&scene.view()), None);
    scene.hear(2);
    assert_eq!(steering::next_members(&scene.view()).unwrap().0.voters, [member(1), member(2)]);
}

#[test]
fn only_a_followers_push_is_refused_for_being_older_than_its_tables_rate() {
    let is_refused = |name: &str, tables_version| {
        let mut tables = Scene::new().map_mut().tables.clone();
        (tables.tables[0].rate, tables.tables[0].version) = (embedps_table::Rate::chosen(1.0), 2);
        let writer = embedps_protocol::WriterTag { name: name.into(), holder: 1, batch: None };
        vetting::check_follower(&tables, tables_version, &writer, &deletion()).is_err()
    };
    assert!(is_refused("follow/t", 1) && !is_refused("follow/t", 2) && !is_refused("follow/rank-0", 1));
}
