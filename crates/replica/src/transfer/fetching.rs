//! What a [copier](struct@Copy) asks for.

use embedps_protocol::peer::{Body, Fetch};
use embedps_protocol::{Level, ReplicaId};

use super::{Copy, Transfers};
use crate::context::Outbox;
use crate::link::Links;
use crate::view::{Peer, Presence, View};

/// A request allows the rows that the throttle lets through in so many ticks.
const GRANTED_TICKS: u32 = 2;

impl Copy {
    /// The next request and its receiver, if one is due. Unless the copy `may_grow`, it asks for entries alone.
    pub(crate) fn poll_fetch(
        &mut self,
        view: &View,
        out: &mut Outbox,
        (transfers, links): (&Transfers, &Links),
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
        let paced_bytes = transfers.receiving.bytes_per_s(env.limits.copy_bytes_per_s)
            * (env.limits.tick * GRANTED_TICKS).as_secs_f64();
        // Entries come first. If pieces kept the rows from them, they would outgrow the backlog, and then the source's cache.
        let unapplied_bytes = view.log().cached_bytes_after(view.machine.applied());
        let may_grow = may_grow && unapplied_bytes <= env.limits.transfer_window_bytes();
        let row_bytes = self.wanted_row_bytes(env.now, &env.limits, transfers.window_bytes, may_grow)?;
        let [window_bytes, row_bytes] = [transfers.window_bytes, row_bytes.min(paced_bytes.ceil() as usize)]
            .map(|bytes| bytes.try_into().unwrap_or(u32::MAX));
        if self.asked_at().is_some() {
            out.cover("copy changes its source");
            // It would pass for a source behind a slow link, and be waited for ever longer.
            let is_stale = |round| {
                env.limits.tick.mul_f64(links.rounds.ticks_since(round) as f64)
                    > env.limits.parcel_timeout / 2
            };
            let is_deaf = |peer: &Peer| {
                peer.heard_within(env.election_timeout(), env.now)
                    && links.echoed_by(&peer.node).is_none_or(is_stale)
            };
            self.skip_sources(view.meta, |id| view.peers.get(id).is_some_and(is_deaf));
        }
        let lively = |id| view.peers.get(id).is_some_and(|peer| peer.standing == Presence::InGroup);
        let voters = view.meta.members.voters.iter().map(|voter| voter.id).filter(|id| *id != view.meta.id);
        // The leader has the most to do, so a follower is asked first.
        let first_choice = voters.max_by_key(|id| (lively(*id), Some(*id) != last_leader));
        if env.levels.active >= Level::SECOND {
            self.allow_chains();
        }
        let (source, nonce, number) = self.ask(env.now, view.meta, first_choice, is_alive, nonce)?;
        let window_bytes = if number == Fetch::SINGLE { 0 } else { window_bytes };
        let reached = self.reached(view.meta, view.log().last());
        Some((source, Body::Fetch(Fetch { nonce, number, reached, window_bytes, row_bytes })))
    }
}
