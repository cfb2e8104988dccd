use bytes::Bytes;
use embedps_protocol::{Answer, Command, Decline, Epoch, MAX_STALENESS, Op, Reign, ReplicaId, Request};
use embedps_table::batch;

use super::*;
use crate::asker::{Asker, Route};
use crate::reserve::Reserve;
use crate::testing::{Scene, TABLE, position};
use crate::{ConnectionId, Output, RowJob};

const ASKER: Asker = Asker {
    connection: ConnectionId(0),
    id: 0,
    route: Route::Direct,
    epoch: Epoch::SOLE,
    team: embedps_protocol::Team::UNCONFINED,
};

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
    scene.wait(MAX_STALENESS);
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

fn permit(scene: &mut Scene, reads: &mut Reads) -> Option<ReadPermit> {
    reads.note_arrival(scene.env.now);
    reads.permit(&scene.parts().0, (true, false), || None)
}

#[test]
fn a_permit_covers_no_pull_that_the_replica_would_hold_or_decline() {
    let (mut scene, mut reads) = fresh();
    let (permit, (view, ..)) = (permit(&mut scene, &mut reads).unwrap(), scene.parts());
    let covers = |now, position, tables_version, waiting_bytes| {
        let claims = [view.env.sign(view.shard(), view.claim_at(position))].into();
        let keys = [&batch::header(TABLE, 0, 1)[..], &7u64.to_le_bytes()].concat().into();
        let op = Op::Pull { shard: view.shard(), claims, tables_version, hedge: false, keys };
        permit
            .check(
                now,
                &Request { cluster: None, id: 0, relay: false, epoch: Epoch::SOLE, op },
                waiting_bytes,
            )
            .is_some()
    };
    let (now, applied) = (view.env.now, position(1));
    assert!(covers(now + MAX_STALENESS / 2, applied, 1, 0));
    assert!(!covers(now + MAX_STALENESS, applied, 1, 0), "it outlasts its proof");
    assert!(!covers(now, position(2), 1, 0), "a client misses its own push");
    let twin = embedps_protocol::Position { reign: Reign(77), ..applied };
    assert!(!covers(now, twin, 1, 0), "a push that was rolled back goes unnoticed");
    assert!(!covers(now, applied, 2, 0), "the client knows newer tables");
    assert!(!covers(now, applied, 1, view.env.limits.pending_pull_bytes), "pulls pile up");
    let op = Op::Pull {
        shard: view.shard(),
        claims: [].into(),
        tables_version: 1,
        hedge: false,
        keys: Bytes::new(),
    };
    let request = Request { cluster: None, id: 0, relay: false, epoch: scene.halve_range().epoch, op };
    assert!(permit.check(now, &request, 0).is_none(), "it is for another range");
}

#[test]
fn a_permit_is_withdrawn_ahead_of_the_jobs_that_it_does_not_cover_and_renewed_behind_all() {
    let (mut scene, mut reads) = fresh();
    let (mut permits, shard) = (Permits::default(), scene.machine.shard());
    let first = permit(&mut scene, &mut reads).unwrap();
    let mut review = |job, current: Option<ReadPermit>| {
        let mut outputs = vec![Output::Rows(shard, job)];
        permits.doubt(shard);
        permits.review(&mut outputs, |_| current.clone());
        String::from_iter(outputs.iter().map(|output| match output {
            Output::Permit(_, None) => '-',
            Output::Permit(_, Some(_)) => '+',
            _ => 'j',
        }))
    };
    let longer = ReadPermit { lease_end: first.lease_end + MAX_STALENESS, ..first.clone() };
    let without_tables = ReadPermit { tables: Default::default(), ..longer.clone() };
    assert_eq!(review(RowJob::Age(0), Some(first.clone())), "j+");
    assert_eq!(review(RowJob::Age(0), Some(first)), "j");
    assert_eq!(review(RowJob::Age(0), Some(longer.clone())), "j+");
    assert_eq!(
        review(RowJob::Reset { seed: 0, portion: embedps_table::Portion::ALL, whole: true }, Some(longer)),
        "-j+"
    );
    assert_eq!(review(RowJob::Age(0), Some(without_tables)), "-j+");
    assert_eq!(review(RowJob::Age(0), None), "-j");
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

#[test]
fn the_old_range_is_served_under_the_lease_from_before_the_split_and_no_later_one() {
    let (mut scene, mut reads) = fresh();
    let (range, declined) = (scene.view().range(), Decline::WrongEpoch(scene.halve_range()));
    reads.begin_grace(range, u64::MAX);
    assert_eq!(pull(&mut scene, &mut reads, 1), None);
    scene.wait(MAX_STALENESS);
    let (view, _, links) = scene.parts();
    reads.renew_proof(&view, links);
    answer(&mut scene, &mut reads);
    assert_eq!(pull(&mut scene, &mut reads, 1), Some(declined));
}

#[test]
fn nobody_is_told_of_a_split_before_a_majority_know_of_it() {
    let (mut scene, mut reads) = fresh();
    scene.halve_range();
    [2, 3].into_iter().for_each(|id| scene.hear(id).knows = 1);
    assert_eq!(pull(&mut scene, &mut reads, 1), Some(Decline::Behind));
}
