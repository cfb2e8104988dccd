//! What a replica sends as the source of others' [copies](super::copy).
//!
//! Each request gets a parcel, unless one is already under way. Further ones follow in a chain, each from where the last ends,
//! as far as the copier's window and the [pace](super::pace) allow. A request says all that is needed to begin a chain, so a
//! source may forget one at any time.

use std::collections::{BTreeMap, VecDeque};

use embedps_protocol::peer::{Body, Fetch, Parcel, Reached, Start};
use embedps_protocol::{ReplicaId, Time};
use embedps_table::{Cursor, Piece};

use super::pace::{CopyPace, Sent};
use super::{MAX_PARCELS_UNDER_WAY, room_for_piece};
use crate::RowJob;
use crate::context::{Env, Outbox};
use crate::disk::Ticket;
use crate::reserve::{Loan, Reserve};
use crate::view::{Presence, View};

/// A copier that has taken longer than an election timeout over a parcel next gets one this many times smaller. A whole one
/// could outlast its patience, and be sent again and again.
const SMALL_PARCELS_PER_PARCEL: usize = 16;
/// A copy starts over if the entries that it lacks outweigh the rows this many times, and would take the present
/// load this many election timeouts to write. So a copier that keeps up never does.
const STALE_ROW_WEIGHTS: usize = 2;
const STALE_TIMEOUTS: usize = 100;

#[derive(Default)]
pub(crate) struct Source {
    /// A tree keeps room for eleven, even when it is empty again.
    chains: BTreeMap<ReplicaId, Box<Chain>>,
}

/// What the replica and its node can do for copiers now.
#[derive(Clone, Copy)]
pub(crate) struct SourceResources<'a> {
    /// One that is not [ready](crate::stage::Stage::is_ready) refuses.
    pub(crate) is_ready: bool,
    /// Whether the node's [`super::Throttle`] lets a piece through.
    pub(crate) may_cut: bool,
    pub(crate) room: &'a Reserve,
}

struct Chain {
    /// The newest request, and when it came.
    fetch: Fetch,
    asked_at: Time,
    /// Whether that request has yet to get any parcel.
    is_owed: bool,
    max_entry_bytes: usize,
    /// Each with where it ends, and the room that its piece takes.
    under_way: VecDeque<(Reached, Sent, Option<Loan>)>,
    /// Whether the last parcel had no room for all entries.
    is_behind: bool,
    /// The parcel that waits for its piece.
    cutting: Option<(Ticket, Parcel, Sent, Loan)>,
    pace: CopyPace,
}

impl Source {
    /// `progressed` is when the copier last got further. Only a source that `spares_link` may turn [gentle](super::pace).
    pub(crate) fn take_in(
        &mut self,
        env: &Env,
        copier: ReplicaId,
        fetch: Fetch,
        progressed: Option<Time>,
        spares_link: bool,
    ) {
        let (mut under_way, mut cutting, mut pace) = (VecDeque::new(), None, CopyPace::default());
        let goes_on =
            |old: &Fetch| old.nonce == fetch.nonce || [old.number, fetch.number] == [Fetch::SINGLE; 2];
        if let Some(old) = self.chains.get_mut(&copier).filter(|old| goes_on(&old.fetch)) {
            if fetch.number < old.fetch.number {
                return;
            }
            pace = std::mem::take(&mut old.pace);
            if let Some(last) = old.under_way.iter().position(|(end, ..)| *end == fetch.reached) {
                (under_way, cutting) = (std::mem::take(&mut old.under_way), old.cutting.take());
                under_way
                    .drain(..=last)
                    .for_each(|(_, sent, _)| pace.confirm(env.now, &env.limits, sent, spares_link));
            } else if !old.under_way.is_empty() {
                // Else each parcel that is still coming on the old chain would bring a whole window.
                pace.close_window();
            }
        }
        // All of a node's replicas may be copied at once, and the first parcel of each needs no room.
        let mut max_entry_bytes =
            env.limits.replication_bytes.min(env.limits.queue_bytes / env.replicas.max(1));
        if progressed.is_none_or(|at| env.now - at > env.election_timeout()) {
            max_entry_bytes =
                (max_entry_bytes / SMALL_PARCELS_PER_PARCEL).max(env.limits.piece_bytes).min(max_entry_bytes);
        }
        let (asked_at, is_owed) = (env.now, under_way.is_empty());
        let is_behind = self.chains.get(&copier).is_some_and(|old| old.is_behind);
        self.chains.insert(
            copier,
            Box::new(Chain {
                fetch,
                asked_at,
                is_owed,
                max_entry_bytes,
                under_way,
                is_behind,
                cutting,
                pace,
            }),
        );
    }

    /// The parcels and refusals that can leave now.
    pub(crate) fn serve(
        &mut self,
        view: &View,
        out: &mut Outbox,
        means: SourceResources,
    ) -> Vec<(ReplicaId, Body)> {
        let mut bodies = Vec::new();
        self.chains.retain(|copier, chain| {
            let peer = view.peers.get(*copier);
            // A copier that has finished confirms nothing more.
            if peer.is_some_and(|it| it.standing != Presence::Away) {
                chain.give_back_room();
            }
            bodies.extend(std::iter::from_fn(|| chain.poll(view, out, means)).map(|body| (*copier, body)));
            peer.is_some_and(|it| it.heard_within(view.env.limits.parcel_timeout, view.env.now))
        });
        bodies
    }

    /// The parcel that this piece completes, and its copier, unless that chain has ended meanwhile.
    pub(crate) fn finish_cut(&mut self, ticket: Ticket, piece: Piece) -> Option<(ReplicaId, Body)> {
        let is_cutting = |chain: &Chain| chain.cutting.as_ref().is_some_and(|(ours, ..)| *ours == ticket);
        let (copier, chain) = self.chains.iter_mut().find(|(_, chain)| is_cutting(chain))?;
        let (_, parcel, sent, room) = chain.cutting.take()?;
        let sent = Sent { row_bytes: piece.rows.len(), ..sent };
        Some((*copier, chain.send(Parcel { piece: Some(piece), ..parcel }, sent, Some(room))))
    }
}

impl Chain {
    fn give_back_room(&mut self) {
        self.under_way.iter_mut().for_each(|(.., room)| *room = None);
    }

    fn poll(&mut self, view: &View, out: &mut Outbox, means: SourceResources) -> Option<Body> {
        let (env, log, applied) = (view.env, view.log(), view.machine.applied());
        // The copier may have turned to another source.
        if env.now - self.asked_at > env.limits.parcel_timeout {
            self.give_back_room();
        }
        let from = self.under_way.back().map_or(self.fetch.reached, |(end, ..)| *end);
        let sum = |of: fn(&Sent) -> usize| self.under_way.iter().map(|(_, sent, _)| of(sent)).sum::<usize>();
        let wants_rows = from.rows != Cursor::END && sum(|it| it.row_bytes) < self.fetch.row_bytes as usize;
        let goes_on = (1..MAX_PARCELS_UNDER_WAY).contains(&self.under_way.len())
            && sum(|it| it.bytes) < self.pace.window_bytes().min(self.fetch.window_bytes as usize)
            && ((wants_rows && means.may_cut) || self.is_behind);
        if self.cutting.is_some() || !(self.is_owed || goes_on) {
            return None;
        }
        if wants_rows && self.pace.is_resting(env.now) {
            out.cover("copy gives way to pulls");
            return None;
        }
        let after = if from.has_begun { from.committed.index } else { applied };
        if !means.is_ready
            || after < log.base().index
            || (from.has_begun && after <= applied && !log.holds(from.committed))
            || is_cheaper_to_start_over(view, after)
        {
            return std::mem::take(&mut self.is_owed).then(|| self.answer(None));
        }
        let entries: Vec<_> =
            log.run(after.saturating_add(1), applied, self.max_entry_bytes).cloned().collect();
        // It waits for this replica to apply more, or for entries from the disk.
        if applied < from.committed.index || (entries.is_empty() && after < applied) {
            return None;
        }
        // A copier that is behind gets entries alone, or it would fall further behind with each piece.
        self.is_behind = after + (entries.len() as u64) < applied;
        let wants_rows = wants_rows && !self.is_behind;
        let (max_bytes, sent) =
            self.pace.begin_piece(env.now, &env.limits, env.threads_per_shard(), self.is_owed);
        let room =
            (wants_rows && means.may_cut).then(|| room_for_piece(means.room, view, max_bytes)).flatten();
        // The rows can be held back, but the entries only for a moment.
        let is_due = env.now - self.asked_at >= env.limits.tick && (self.is_owed || !entries.is_empty());
        if wants_rows && room.is_none() && !is_due {
            return None;
        }
        if !self.is_owed {
            out.cover("parcel follows another unasked");
        }
        let start = (!from.has_begun).then(|| Start {
            position: view.machine.applied_position(log),
            state: view.machine.state().encode(),
        });
        let parcel = Parcel { from, start, entries, piece: None, applied };
        let Some(room) = room else { return Some(self.send(parcel, Sent::without_piece(env.now), None)) };
        let ticket = out.ticket();
        self.cutting = Some((ticket, parcel, sent, room));
        out.rows(view.shard(), RowJob::Cut { ticket, from: from.rows, stamp: applied, max_bytes });
        None
    }

    fn send(&mut self, parcel: Parcel, sent: Sent, room: Option<Loan>) -> Body {
        self.is_owed = false;
        if parcel.end() != parcel.from {
            self.under_way.push_back((parcel.end(), Sent { bytes: parcel.cost_bytes(), ..sent }, room));
        }
        self.answer(Some(Box::new(parcel)))
    }

    fn answer(&self, parcel: Option<Box<Parcel>>) -> Body {
        Body::Parcel { nonce: self.fetch.nonce, number: self.fetch.number, parcel }
    }
}

fn is_cheaper_to_start_over(view: &View, after: u64) -> bool {
    let bytes_since = |index| view.log().cached_bytes_between(index, view.machine.applied());
    let recent_bytes = bytes_since(view.machine.applied_earlier().unwrap_or(0));
    let row_bytes = (view.machine.rows().bytes() as usize).max(view.env.limits.piece_bytes);
    bytes_since(after) > (row_bytes * STALE_ROW_WEIGHTS).max(recent_bytes * STALE_TIMEOUTS)
}

#[cfg(test)]
mod tests {
    use embedps_protocol::Position;

    use super::*;
    use crate::Output;
    use crate::testing::{Scene, position};

    const COPIER: ReplicaId = ReplicaId(2);

    fn ready(room: &Reserve) -> SourceResources<'_> {
        SourceResources { is_ready: true, may_cut: true, room }
    }

    fn fetch(number: u64, hash: u32, row_bytes: u32) -> Fetch {
        let reached =
            Reached { committed: position(1), has_begun: true, rows: Cursor { hash, ..Cursor::START } };
        Fetch { nonce: 1, number, reached, window_bytes: 10_000, row_bytes }
    }

    #[test]
    fn a_source_cuts_a_piece_only_if_it_is_ready_and_has_the_copiers_last_entry() {
        let mut scene = Scene::new();
        let (view, out, _) = scene.parts();
        let foreign = Position { term: 2, ..position(1) };
        let is_refused =
            [(false, position(1)), (true, foreign), (true, position(1))].map(|(is_ready, committed)| {
                let (mut source, mut fetch) = (Source::default(), fetch(1, 0, 1));
                fetch.reached.committed = committed;
                source.take_in(view.env, COPIER, fetch, None, false);
                matches!(
                    source.serve(&view, out, SourceResources { is_ready, ..ready(&Reserve::new(1)) })[..],
                    [(_, Body::Parcel { parcel: None, .. })]
                )
            });
        assert_eq!(is_refused, [true, true, false]);
        assert!(matches!(out.outputs[..], [Output::Rows(_, RowJob::Cut { .. })]));
    }

    #[test]
    fn the_sources_of_a_node_share_room_that_a_confirmation_or_a_silent_copier_frees() {
        let (mut scene, room) = (Scene::new(), Reserve::new(1));
        let mut sources = [(); 3].map(|()| Source::default());
        let mut cuts = |scene: &mut Scene, source: usize, fetch: Option<Fetch>| {
            let ((view, out, _), source) = (scene.parts(), &mut sources[source]);
            fetch.into_iter().for_each(|fetch| source.take_in(view.env, COPIER, fetch, None, false));
            source.chains.get_mut(&COPIER).unwrap().poll(&view, out, ready(&room));
            let Some(Output::Rows(_, RowJob::Cut { ticket, from, stamp, .. })) = out.outputs.pop() else {
                return false;
            };
            source.finish_cut(ticket, Piece::empty(from, Cursor { hash: 1, ..from }, stamp)).is_some()
        };
        assert!(cuts(&mut scene, 0, Some(fetch(1, 0, 1))) && !cuts(&mut scene, 1, Some(fetch(1, 0, 1))));
        assert!(!cuts(&mut scene, 0, Some(fetch(2, 1, 0))) && cuts(&mut scene, 1, None));
        assert!(!cuts(&mut scene, 2, Some(fetch(1, 0, 1))));
        scene.env.now = scene.env.now + 2 * scene.env.limits.parcel_timeout;
        assert!(!cuts(&mut scene, 1, None) && cuts(&mut scene, 2, None));
    }

    #[test]
    fn a_chain_grows_to_the_copiers_room_and_starts_anew_with_one_parcel() {
        let (mut scene, mut source) = (Scene::new(), Source::default());
        let (view, out, _) = scene.parts();
        // Where the pieces start that a request brings. Each has 100 bytes and one hash.
        let mut ask = |fetch| {
            source.take_in(view.env, COPIER, fetch, None, false);
            Vec::from_iter(std::iter::from_fn(|| {
                source.chains.get_mut(&COPIER)?.poll(&view, out, ready(&Reserve::new(usize::MAX)));
                let Output::Rows(_, RowJob::Cut { ticket, from, stamp, .. }) = out.outputs.pop()? else {
                    panic!()
                };
                let piece = Piece::empty(from, Cursor { hash: from.hash + 1, ..from }, stamp);
                source.finish_cut(ticket, Piece { rows: vec![0; 100].into(), ..piece }).map(|_| from.hash)
            }))
        };
        assert_eq!(ask(fetch(1, 0, 300)), [0]);
        assert_eq!(ask(fetch(2, 1, 300)), [1]);
        assert_eq!(ask(fetch(3, 2, 300)), [2, 3]);
        assert_eq!(ask(fetch(4, 4, 300)), [4, 5, 6]);
        assert_eq!(ask(fetch(3, 2, 300)), [], "a late request counts");
        assert_eq!(ask(fetch(5, 5, 0)), []);
        assert_eq!(ask(fetch(6, 6, 300)), [7, 8]);
        assert_eq!(ask(fetch(6, 6, 300)), [6], "a repeat says that the chain is lost");
    }
}
