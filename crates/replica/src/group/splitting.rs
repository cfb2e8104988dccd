//! Wires a replica to its part in a [split](crate::split), as the parent or as the child.

use bytes::Bytes;
use embedps_protocol::{
    Answer, Command, HashRange, HistoryId, Holder, Loss, Membership, ReplicaId, Response, ShardId, Tenancy,
};
use embedps_table::Delivery;

use super::Replica;
use crate::context::Context;
use crate::disk::Ticket;
use crate::stage::Stage;

impl Replica {
    /// One of a child's first voters.
    pub(crate) fn child(
        cx: &mut Context,
        shard: ShardId,
        id: ReplicaId,
        members: &Membership,
        tenancy: Tenancy,
    ) -> Self {
        cx.cover("split: a child's replica is founded");
        let mut replica = Self::new(cx, shard, Self::first_meta(id, members.clone()), Stage::Founding);
        replica.machine.begin_as_child(tenancy);
        replica.machine.reset_rows(&cx.env, &mut cx.out, true);
        replica.found(cx, id, members.clone(), members.position(), None);
        replica
    }

    /// The map says that it is of a child which will never own a row.
    pub(crate) fn abandon(&mut self, cx: &mut Context) {
        tracing::info!(shard = %self.shard, "the split was given up, so the replica ends");
        self.leave_files(cx);
    }

    /// In office. Returns whether the log is sealed.
    pub(super) fn give(&mut self, cx: &mut Context) -> bool {
        if let Some(step) = self.leader.as_mut().and_then(|it| it.give(view!(self, cx), &mut cx.out)) {
            self.propose(cx, Command::Split(step.into()), Bytes::new());
        }
        self.is_sealed(cx)
    }

    pub(super) fn is_sealed(&self, cx: &Context) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.giving.is_sealed(&self.view(cx)))
    }

    pub(super) fn handle_delivery(&mut self, cx: &mut Context, ticket: Ticket, delivery: Option<Delivery>) {
        if let Some(leader) = &mut self.leader {
            leader.giving.handle_delivery(view!(self, cx), &mut cx.out, ticket, delivery);
        }
    }

    pub(crate) fn hear_child(&mut self, cx: &mut Context, response: Response) {
        if let Some(leader) = &mut self.leader {
            leader.giving.handle_response(view!(self, cx), &mut cx.out, response);
        }
    }

    /// It has ceded a part of the `old` range, or is a child that has opened.
    pub(super) fn follow_range(&mut self, cx: &mut Context, old: Option<HashRange>) {
        if self.is_leader() {
            let what = if old.is_some() { "has handed a part of its IDs to a new one" } else { "is open" };
            tracing::info!(shard = %self.shard, "the shard {what}");
        }
        match &mut self.leader {
            Some(leader) if old.is_none() => leader.begin_aging(cx.now),
            Some(leader) => {
                for asker in leader.recall_offers(cx.now) {
                    self.respond(cx, asker, Ok(Answer::OfferAgain));
                }
            }
            None => {}
        }
        self.reads.begin_grace(old, self.machine.state().tables.version);
        self.restart_transfers(cx);
    }

    pub(super) fn tick_split(&mut self, cx: &mut Context) {
        if self.is_in_office() && self.view(cx).has_lost_step_of_split() {
            cx.cover("split: a log contradicts the map");
            self.propose_halt(cx, Loss { claim: self.meta.members.claim(), holder: Holder::Catalog });
        }
        self.leader.iter_mut().for_each(|leader| leader.giving.follow_load(cx, &cx.delays));
        self.machine.prepare_to_cede(&cx.env, &mut cx.out, &mut cx.chores);
        if self.machine.purge(&cx.env, &mut cx.out, &mut cx.chores) {
            self.reads.end_grace();
        }
        if self.owes_checkpoint_of_child(cx) && self.stage.is_joined() {
            self.checkpoints.begin_urgently(view!(self, cx), &mut cx.out, &mut cx.transfers);
        }
        self.replace_first_checkpoint(cx);
    }

    /// A child's first checkpoint has rows of many moments of its parent, so `recover` would have to stop the writers. In memory
    /// mode there is no log to even them out.
    fn replace_first_checkpoint(&mut self, cx: &mut Context) {
        let opened = self.machine.opened_index();
        if self.checkpoints.covered() < opened && !self.is_durable() && self.stage.is_joined() {
            if self.checkpoints.draft_index().is_some_and(|index| index < opened) {
                self.checkpoints.disown_all(self.shard, &mut cx.out);
            }
            self.checkpoints.begin_urgently(view!(self, cx), &mut cx.out, &mut cx.transfers);
        }
    }

    /// See [`crate::view::View::do_all_voters_hold`].
    pub(super) fn owes_checkpoint_of_child(&self, cx: &Context) -> bool {
        self.checkpoints.covered() < self.machine.tenancy_index()
            && matches!(self.machine.tenancy(cx), Some(Tenancy::Filling { is_whole: true, .. }))
    }

    /// From a leader, for the catalog: a child that the map has as pending, and whether it is open or renounced.
    pub(crate) fn settled_child(&self, cx: &Context) -> Option<((ShardId, HistoryId), bool)> {
        let (map, tenancy) = (cx.map.as_ref().filter(|_| self.is_in_office())?, self.machine.tenancy(cx)?);
        let renounced =
            map.ranges.child_of(self.shard).filter(|(child, range)| tenancy.has_renounced(*child, *range));
        let is_open = map.ranges.parent_of(self.shard).is_some() && tenancy.range().is_some();
        let child = if is_open { self.shard } else { renounced?.0 };
        // A child that `recover` has opened gets a majority only once it is recorded.
        (is_open || self.view(cx).is_tenancy_known())
            .then_some(((child, map.placement(child)?.members.history.id), is_open))
    }
}
