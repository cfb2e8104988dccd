//! What a [copier](struct@Copy) asks for, and what its [source](Source) answers.

use embedps_protocol::peer::{Body, Headway, Parcel, Start};
use embedps_protocol::{Member, ReplicaId, Time};
use embedps_table::Cursor;

use super::{Copy, Fetch, Source};
use crate::RowJob;
use crate::context::{Env, Outbox};
use crate::disk::CheckpointHead;
use crate::given_up::GivenUp;
use crate::machine::describe_checkpoint;
use crate::view::{Standing, View};

/// A copier that has taken longer than an election timeout over a parcel next gets one this many times smaller. A whole one
/// could outlast its patience, and be sent again and again.
const SMALL_PARCELS_PER_PARCEL: usize = 16;
/// A copy starts over if the entries that it lacks outweigh the rows this many times, and would take the present
/// load this many election timeouts to write. So a copier that keeps up never does.
const STALE_ROW_WEIGHTS: usize = 2;
const STALE_TIMEOUTS: usize = 100;

impl Copy {
    /// The next request and its receiver, if one is due. Unless the copy `may_grow`, it asks for entries alone.
    pub(crate) fn poll_fetch(
        &mut self,
        view: &View,
        out: &mut Outbox,
        may_grow: bool,
        last_leader: Option<ReplicaId>,
        nonce: impl FnOnce() -> u64,
    ) -> Option<(ReplicaId, Body)> {
        let env = view.env;
        let source = self.source().and_then(|id| view.peers.get(id));
        let is_alive = source.is_some_and(|peer| peer.heard_within(env.election_timeout(), env.now));
        if view.is_backlogged() || !self.is_request_due(env.now, &env.limits, is_alive) {
            return None;
        }
        let (rows_from, begun) = (self.wanted_rows(env.now, &env.limits, may_grow)?, self.has_begun());
        let committed = if begun { view.log().last() } else { view.meta.origin.position() };
        if self.has_request() {
            out.cover("copy changes its source");
        }
        let lively = |id| view.peers.get(id).is_some_and(|peer| peer.standing == Standing::InGroup);
        let voters = view.meta.members.voters.iter().map(|voter| voter.id).filter(|id| *id != view.meta.id);
        // The leader has the most to do, so a follower is asked first.
        let first_choice = voters.max_by_key(|id| (lively(*id), Some(*id) != last_leader));
        let (source, nonce) = self.ask(env.now, view.meta, first_choice, is_alive, nonce)?;
        Some((source, Body::Fetch { nonce, committed, begun, rows_from }))
    }
}

impl Source {
    /// `progressed` is when the copier last got further.
    pub(crate) fn take_in(&mut self, env: &Env, copier: ReplicaId, fetch: Fetch, progressed: Option<Time>) {
        let mut max_bytes = env.limits.replication_bytes;
        if progressed.is_none_or(|at| env.now - at > env.election_timeout()) {
            max_bytes = (max_bytes / SMALL_PARCELS_PER_PARCEL).max(env.limits.piece_bytes).min(max_bytes);
        }
        self.hold(copier, fetch, max_bytes);
    }

    /// The answer to a request that has waited, unless that waits on, or for a piece to be cut. A replica that is not
    /// [ready](crate::stage::Stage::is_ready) refuses, and one that `is_in_use` for pulls lets those go first.
    pub(crate) fn serve(
        &mut self,
        view: &View,
        out: &mut Outbox,
        copier: ReplicaId,
        (fetch, max_bytes): (Fetch, usize),
        is_ready: bool,
        is_in_use: bool,
    ) -> Option<Body> {
        let (env, log, applied) = (view.env, view.log(), view.machine.applied());
        if self.gives_way(env.now, &env.limits, copier, &fetch, is_in_use) {
            out.cover("copy gives way to pulls");
            self.hold(copier, fetch, max_bytes);
            return None;
        }
        let after = if fetch.begun { fetch.committed.index } else { applied };
        if !is_ready
            || after < log.base().index
            || (fetch.begun && after <= applied && !log.holds(fetch.committed))
            || is_cheaper_to_start_over(view, after)
        {
            return Some(Body::Parcel { nonce: fetch.nonce, parcel: None });
        }
        let entries: Vec<_> = log.run(after.saturating_add(1), applied, max_bytes).cloned().collect();
        if applied < fetch.committed.index || (entries.is_empty() && after < applied) {
            if view
                .peers
                .get(copier)
                .is_some_and(|peer| peer.heard_within(env.limits.parcel_timeout, env.now))
            {
                self.hold(copier, fetch, max_bytes);
            }
            return None;
        }
        let start = (!fetch.begun).then(|| Start {
            position: view.machine.applied_position(log),
            state: view.machine.state().encode(),
        });
        // A copier that is behind gets entries alone, or it would fall further behind with each piece.
        let level = after + entries.len() as u64 == applied;
        let parcel = Parcel { start, entries, piece: None, applied };
        if fetch.rows_from == Cursor::END || !level {
            return Some(Body::Parcel { nonce: fetch.nonce, parcel: Some(Box::new(parcel)) });
        }
        let ticket = out.ticket();
        let max_bytes = self.size_piece(env.now, &env.limits, copier, env.threads_per_shard());
        self.begin_cut(ticket, copier, fetch.nonce, parcel);
        out.rows(view.shard(), RowJob::Cut { ticket, from: fetch.rows_from, stamp: applied, max_bytes });
        None
    }
}

fn is_cheaper_to_start_over(view: &View, after: u64) -> bool {
    let bytes_since = |index| view.log().cached_bytes_between(index, view.machine.applied());
    let recent_bytes = bytes_since(view.machine.applied_earlier().unwrap_or(0));
    let row_bytes = (view.machine.rows().bytes() as usize).max(view.env.limits.piece_bytes);
    bytes_since(after) > (row_bytes * STALE_ROW_WEIGHTS).max(recent_bytes * STALE_TIMEOUTS)
}

/// Whether this copy must not yet end, as its checkpoint would take the place of a better one.
pub(crate) fn spares(view: &View, given_up: &GivenUp, on_disk: Option<&CheckpointHead>) -> bool {
    let members = &view.meta.members;
    let has_rows = |learner: &&Member| {
        let peer = view
            .peers
            .get(learner.id)
            .filter(|it| it.heard_within(view.env.election_timeout(), view.env.now));
        learner.id == view.meta.id
            || peer.is_some_and(|it| !it.absent && it.headway > Headway::Rows(Cursor::END))
    };
    let is_better = |head: &CheckpointHead| {
        given_up.flaw_of(view.shard(), head).is_none()
            && describe_checkpoint(view.shard(), head, false).is_some_and(|relic| {
                relic.history.id != members.history.id && relic.updates > view.machine.state().updates
            })
    };
    members.voters.len() + members.learners.iter().filter(has_rows).count() < view.env.majority()
        && (given_up.has_failed_read(view.shard()) || on_disk.is_some_and(is_better))
}

#[cfg(test)]
mod tests {
    use embedps_protocol::Position;

    use super::*;
    use crate::Output;
    use crate::testing::{Scene, position};

    #[test]
    fn a_source_cuts_a_piece_only_if_it_is_ready_and_has_the_copiers_last_entry() {
        let mut scene = Scene::new();
        let (view, out, _) = scene.parts();
        let foreign = Position { term: 2, ..position(1) };
        let is_refused =
            [(false, position(1)), (true, foreign), (true, position(1))].map(|(is_ready, committed)| {
                let fetch = Fetch { nonce: 1, committed, begun: true, rows_from: Cursor::START };
                let answer =
                    Source::default().serve(&view, out, ReplicaId(2), (fetch, 1000), is_ready, false);
                matches!(answer, Some(Body::Parcel { parcel: None, .. }))
            });
        assert_eq!(is_refused, [true, true, false]);
        assert!(matches!(out.outputs[..], [Output::Rows(_, RowJob::Cut { .. })]));
    }
}
