use embedps_protocol::peer::{RaftMessage, Status};
use embedps_protocol::{Position, ReplicaId, ShardId};

use super::*;

const NOW: Time = Time::from_nanos(0);

fn links(nonce: u64) -> Links {
    Links::new(&Limits::default(), nonce)
}

fn peer() -> Address {
    "peer".into()
}

pub(super) fn note(body: Body) -> (Address, Note) {
    let ((from, to), (lives, history, committed)) = ((ReplicaId(1), ReplicaId(2)), Default::default());
    (
        peer(),
        Note::Replica { shard: ShardId(0), from, to, lives, history, committed, last_update: None, body },
    )
}

fn append() -> (Address, Note) {
    note(Body::Raft(RaftMessage::empty_append(1, Position::default())))
}

fn status() -> (Address, Note) {
    note(Body::Status(Status::default()))
}

fn turn(links: &mut Links, notes: impl IntoIterator<Item = (Address, Note)>) -> Vec<Outgoing> {
    links.post(notes.into_iter());
    links.send();
    links.take_ready()
}

fn shape(frames: &[Outgoing]) -> Vec<(Lane, usize)> {
    frames.iter().map(|frame| (frame.lane, frame.notes.len())).collect()
}

fn deliver(to: &mut Links, frames: Vec<Outgoing>) -> Option<u64> {
    frames.iter().map(|frame| to.hear(&peer(), &frame.header)).max().flatten()
}

#[test]
fn entries_wait_for_the_turn_and_rare_notes_do_not() {
    let mut links = links(1);
    links.post([append(), note(Body::Joining), append()].into_iter());
    assert_eq!(shape(&links.take_ready()), [(Lane::Control, 1)]);
    assert_eq!(shape(&turn(&mut links, [status()])), [(Lane::Log, 3)]);
}

#[test]
fn small_notes_leave_a_lane_that_is_overdue_and_return_once_it_is_clear() {
    let (mut a, mut b) = (links(1), links(1 << 40));
    turn(&mut a, [append()]);
    (0..=OVERDUE_TICKS).for_each(|ticks| a.tick(ticks));
    let frames = turn(&mut a, [append(), status()]);
    assert_eq!(shape(&frames), [(Lane::Control, 1), (Lane::Log, 1)]);

    deliver(&mut b, frames);
    deliver(&mut a, turn(&mut b, [status()]));
    (0..batches::CLEAR_TICKS).for_each(|ticks| a.tick(ticks));
    assert_eq!(shape(&turn(&mut a, [append(), status()])), [(Lane::Log, 2)]);
}

#[test]
fn a_lost_batch_has_passed_only_once_something_behind_it_has_arrived() {
    let (mut a, mut b) = (links(1), links(1 << 40));
    let round = a.rounds.newest();
    turn(&mut a, [append()]);
    (1..=OVERDUE_TICKS).for_each(|ticks| a.tick(ticks));
    for (lanes, has_passed) in [(&[Lane::Control][..], false), (&[Lane::Control, Lane::Log], true)] {
        let frames = turn(&mut a, [status()]);
        assert!(frames.iter().map(|frame| &frame.lane).eq(lanes));
        deliver(&mut b, frames);
        deliver(&mut a, turn(&mut b, [status()]));
        assert_eq!(a.has_passed(&peer(), round), has_passed);
    }
}

#[test]
fn an_echo_counts_only_for_the_process_that_asked() {
    let (mut a, mut b) = (links(1), links(1 << 40));
    deliver(&mut b, turn(&mut a, [status()]));
    assert_eq!(deliver(&mut a, turn(&mut b, [status()])), Some(a.rounds.newest()));
    assert_eq!(deliver(&mut links(1 << 50), turn(&mut b, [status()])), None);
}

#[test]
fn a_hurry_is_answered_in_the_next_turn_and_not_passed_back() {
    let (mut a, mut b) = (links(1), links(1 << 40));
    a.hurry(&peer());
    deliver(&mut b, turn(&mut a, [status()]));
    assert!(b.begin_turn(NOW, false, false) && b.is_status_due(&peer()));
    deliver(&mut a, turn(&mut b, [status()]));
    assert!(!a.begin_turn(NOW, false, false));
}

#[test]
fn bytes_pay_for_a_turn_that_the_rate_would_hold_back() {
    let mut links = links(1);
    while links.begin_turn(NOW, true, false) {}
    links.count_logged(Limits::default().turn_bytes);
    assert!(links.begin_turn(NOW, true, false) && !links.begin_turn(NOW, true, false));
}
