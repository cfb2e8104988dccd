use bytes::Bytes;
use embedps_protocol::{Answer, Command, Decline, Epoch, ReplicaId};
use embedps_table::batch;

use super::*;
use crate::asker::{Asker, Route};
use crate::reserve::Reserve;
use crate::testing::{Scene, TABLE, position};
use crate::{ConnectionId, Output, RowJob};

const ASKER: Asker = Asker { connection: ConnectionId(0), id: 0, route: Route::Direct, epoch: Epoch::SOLE };

/// Voter 2 answers the newest round.
fn answer(scene: &mut Scene, reads: &mut Reads) {
    reads.hear_answer(scene.links.rounds.newest(), ReplicaId(2), position(1));
    reads.conclude_proofs(scene.machine.state());
}

fn fresh() -> (Scene, Reads) {
    let (mut scene, mut reads) = (Scene::new(), Reads::default());
    let (view, _, links) = scene.parts();
    reads.renew_proof(&view, links);
    answer(&mut scene, &mut reads);
    (scene, reads)
}

/// A pull from a client whose last push is at `index`. Returns why it is declined.
fn pull(scene: &mut Scene, reads: &mut Reads, index: u64) -> Option<Decline> {
    let (view, out, _) = scene.parts();
    let claims = [view.env.sign(view.shard(), view.claim_at(position(index)))].into();
    let wanted = Wanted::Keys([&batch::header(TABLE, 0, 1)[..], &7u64.to_le_bytes()].concat().into());
    let pull = Pull { asker: ASKER, arrived: view.env.now, claims, tables_version: 1, wanted };
    reads.serve_or_hold(&view, out, &Reserve::new(0), pull).map(|(_, result)| result.unwrap_err())
}

#[test]
fn a_pull_is_served_only_while_the_proof_lasts() {
    let (mut scene, mut reads) = fresh();
    assert_eq!(pull(&mut scene, &mut reads, 1), None);
    scene.wait(embedps_protocol::MAX_STALENESS);
    assert_eq!(pull(&mut scene, &mut reads, 1), Some(Decline::Behind));
    assert!(matches!(scene.out.outputs[..], [Output::Rows(_, RowJob::Gather { .. })]));
}

#[test]
fn a_pull_waits_for_its_clients_push_only_if_that_is_in_the_log() {
    let (mut scene, mut reads) = fresh();
    assert_eq!(pull(&mut scene, &mut reads, 2), Some(Decline::Behind));
    scene.append(Command::Noop, Bytes::new());
    assert_eq!(pull(&mut scene, &mut reads, 2), None);
    assert!(scene.out.outputs.is_empty() && reads.take_waiting().len() == 1);
}

#[test]
fn a_pull_for_another_range_is_declined_even_if_it_was_held_before_the_split() {
    let (mut scene, mut reads) = fresh();
    scene.append(Command::Noop, Bytes::new());
    assert_eq!(pull(&mut scene, &mut reads, 2), None);
    let declined = Decline::WrongEpoch(scene.halve_range());
    assert_eq!(pull(&mut scene, &mut reads, 1), Some(declined.clone()));
    scene.apply_next();
    let ((view, out, _), held) = (scene.parts(), reads.take_waiting().remove(0));
    assert_eq!(reads.serve_or_hold(&view, out, &Reserve::new(0), held).unwrap().1, Err(declined));
}

#[test]
fn a_barrier_needs_a_proof_from_after_its_arrival() {
    let (mut scene, mut reads) = fresh();
    let pass = |scene: &mut Scene, reads: &mut Reads| {
        let (view, _, links) = scene.parts();
        reads.pass_barrier(&view, links, true, || true)
    };
    assert!(reads.hold_barrier(&scene.env, &scene.links, ASKER, Have::Map(0)));
    assert!(pass(&mut scene, &mut reads).is_none());
    answer(&mut scene, &mut reads);
    assert!(matches!(pass(&mut scene, &mut reads), Some((_, Ok(Answer::Saved { .. })))));
}
