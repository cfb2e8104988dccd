//! A replica's part in [counting memory before it is taken](crate::memory): as a leader before it logs a push, and in any
//! role before it hands an entry or a piece to its rows.

use bytes::Bytes;
use embedps_protocol::peer::{Body, Want};
use embedps_protocol::{ClusterMap, Entry, Position, Refusal, ReplicaId, Time};
use embedps_table::{FULL_CROWD, Growth, batch, most_crowding};

use super::{Replica, Stage};
use crate::asker::Asker;
use crate::context::Context;
use crate::disk::Ticket;
use crate::machine::Weight;
use crate::memory::Allotment;
use crate::push::Proposal;
use crate::reserve::Loan;

/// The request that is next for a leader's log. Nothing passes it while it waits for room, which takes a few ticks.
pub(super) struct Next {
    pub(super) asker: Asker,
    pub(super) proposal: Proposal,
    pub(super) loan: Loan,
    pub(super) since: Time,
    weight: Weight,
    /// Whether it was weighed while earlier entries were still to be applied.
    is_weighed_early: bool,
    /// The most that it adds to any crowd of rows, once that has been worked out.
    pub(super) crowding: Option<u64>,
}

impl Next {
    pub(super) fn new(asker: Asker, proposal: Proposal, loan: Loan, since: Time) -> Self {
        Self {
            asker,
            proposal,
            loan,
            since,
            weight: Weight::Unknown,
            is_weighed_early: false,
            crowding: None,
        }
    }

    /// Whether it has waited for a minority for as long as it should.
    fn is_overdue(&self, cx: &Context) -> bool {
        cx.now - self.since >= 2 * cx.election_timeout()
    }
}

/// What the voters say to a push.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Fit {
    /// It adds at most so much. A deletion is charged its own size, so only a push that leaves the same rows has no charge.
    Fits(u64),
    TooMuch,
    /// Its rows could not be parted into pieces.
    Crowded,
    /// It has new rows, and the disks are too small for more.
    OutOfDisk,
}

impl Replica {
    /// `None` while that is not known of the leader's next request.
    pub(super) fn find_room(&mut self, cx: &mut Context, next: &mut Next) -> Option<Fit> {
        let Proposal::Push { batch, .. } = &next.proposal else { return Some(Fit::Fits(0)) };
        let most_bytes = batch::most_growth_bytes(batch, self.tables_at_end());
        if most_bytes > 0 && cx.memory.unfit_restore.is_some_and(|key| self.is_of_restore(batch, key)) {
            return Some(Fit::TooMuch);
        }
        let is_full = self.has_full_voter(cx);
        if !is_full && std::mem::take(&mut next.is_weighed_early) {
            next.weight = Weight::Unknown;
        }
        if is_full
            && most_bytes > 0
            && self.adds_rows(cx, batch, &mut next.weight, &mut next.is_weighed_early)?
        {
            return Some(Fit::TooMuch);
        }
        // A full node has little left for buffers, so there a large push needs room for itself.
        let is_large = |map: &ClusterMap| batch.len() as u64 > map.small_part_bytes(self.machine.members());
        let own_bytes =
            if is_full && cx.map.as_deref().is_some_and(is_large) { batch.len() as u64 } else { 0 };
        let bytes =
            own_bytes + if let Weight::Known(growth) = next.weight { growth.bytes } else { most_bytes };
        if bytes == 0 {
            return Some(Fit::Fits(if most_bytes == 0 { batch.len() as u64 } else { 0 }));
        }
        let seed = cx.map.as_ref().map_or(0, |map| map.seed);
        let crowding = *next
            .crowding
            .get_or_insert_with(|| most_crowding(batch, self.tables_at_end(), seed, cx.limits.row_bytes));
        let fit = match next.weight {
            Weight::Known(growth) if growth.overcrowds => Some(Fit::Crowded),
            Weight::Unknown | Weight::Asked(_) if self.may_overcrowd(crowding) => None,
            Weight::Known(growth) if growth.bytes > 0 && self.has_outgrown_disks(cx) => Some(Fit::OutOfDisk),
            Weight::Unknown | Weight::Asked(_) if self.has_outgrown_disks(cx) => None,
            _ => self.ask_voters(cx, next, bytes),
        };
        if fit.is_some() && next.is_overdue(cx) {
            self.note_ignored_want(cx);
        }
        let last_index = self.log().last().index;
        if fit.is_none() && self.machine.applied() == last_index {
            next.weight.ask(&cx.env, &mut cx.out, self.shard, batch);
        }
        if fit.is_none() && matches!(next.weight, Weight::Known(_)) && self.open_want().is_none() {
            cx.cover("push wants more than its shard's share");
            self.leader_mut().want = Some((Want { id: cx.out.ticket().0, after: last_index, bytes }, None));
            self.machine.members().others(self.meta.id).for_each(|member| cx.links.hurry(&member.node));
        }
        fit
    }

    /// `None` until the batch has been weighed.
    ///
    /// If each push waited for all earlier ones to be applied, a full shard would take one for each round trip. So it waits only
    /// for those that add or delete rows, which are the ones with a charge. But any push may bring an ID nearer to admission.
    fn adds_rows(
        &self,
        cx: &mut Context,
        batch: &Bytes,
        weight: &mut Weight,
        is_early: &mut bool,
    ) -> Option<bool> {
        let is_next = self.machine.applied() == self.log().last().index;
        match *weight {
            Weight::Known(growth) if !*is_early || growth.bytes > 0 || !growth.lacks_rows => {
                return Some(growth.bytes > 0);
            }
            Weight::Known(_) if is_next => *weight = Weight::Unknown,
            _ => {}
        }
        let has_its_rows = self.leader.as_ref()?.charges.after(self.machine.applied()) == 0
            && self.tables_at_end().version == self.machine.state().tables.version;
        if *weight == Weight::Unknown && (is_next || has_its_rows) {
            *is_early = !is_next;
            weight.ask(&cx.env, &mut cx.out, self.shard, batch);
        }
        None
    }

    /// What earlier leaders have logged is known only once it has been measured.
    fn may_overcrowd(&self, crowding: u64) -> bool {
        let measured = self.machine.rows().measured_index();
        self.leader.as_ref().is_none_or(|leader| {
            let logged = leader.crowding.after(measured).saturating_add(self.machine.rows().largest_crowd());
            measured < leader.first_index || logged.saturating_add(crowding) > FULL_CROWD
        })
    }

    /// The want of a push that is not in the log yet.
    fn open_want(&self) -> Option<Want> {
        let (want, logged_at) = self.leader.as_ref()?.want?;
        logged_at.is_none().then_some(want)
    }

    /// Whether the voter keeps up, and has not lately let a push wait in vain.
    fn is_worth_a_wait(&self, cx: &Context, id: ReplicaId) -> bool {
        self.peers.get(id).filter(|_| self.is_present(cx, id)).is_some_and(|peer| {
            peer.room.index >= self.machine.applied_earlier().unwrap_or(0)
                && peer.ignored_want.is_none_or(|at| cx.now - at >= cx.limits.slow_memory)
        })
    }

    /// A voter may get the entries, and hear of a want only with them. Each push would then wait until it is overdue.
    fn note_ignored_want(&mut self, cx: &Context) {
        let Some(want) = self.open_want() else { return };
        for voter in &self.machine.members().voters {
            if self.is_worth_a_wait(cx, voter.id)
                && let Some(peer) = self.peers.get_mut(voter.id)
                && peer.room.answer.is_none_or(|(id, _)| id != want.id)
            {
                peer.ignored_want = Some(cx.now);
            }
        }
    }

    /// A majority must have room, and so must any other voter that keeps up. No minority holds pushes up for long.
    fn ask_voters(&self, cx: &Context, next: &Next, bytes: u64) -> Option<Fit> {
        let (leader, members) = (self.leader.as_ref()?, self.machine.members());
        let room = |id| match id == self.meta.id {
            true => self.promise.room(),
            false => self.peers.get(id).map(|peer| peer.room).unwrap_or_default(),
        };
        let answers = |id, fits| self.open_want().is_some_and(|it| room(id).answer == Some((it.id, fits)));
        let has_room = |id| answers(id, true) || leader.charges.fit(room(id), bytes);
        let keeps_up = |id| self.is_worth_a_wait(cx, id) && !next.is_overdue(cx);
        let mut voters = members.voters.iter().map(|voter| voter.id);
        if voters.clone().any(|id| answers(id, false)) {
            return Some(Fit::TooMuch);
        }
        (members.is_majority(has_room)
            && voters.all(|id| has_room(id) || (id != self.meta.id && !keeps_up(id))))
        .then_some(Fit::Fits(bytes))
    }

    fn has_full_voter(&self, cx: &Context) -> bool {
        let mut voters = self.machine.members().voters.iter().filter_map(|voter| self.peers.get(voter.id));
        cx.memory.out_of_memory
            || voters.any(|it| it.out_of_memory && it.heard_within(cx.limits.out_of_memory_lifetime, cx.now))
    }

    fn is_of_restore(&self, batch: &[u8], key: u64) -> bool {
        let is_staged = |id| self.tables_at_end().get(id).is_some_and(|table| table.staged == Some(key));
        batch::sections(batch).flatten().any(|section| is_staged(section.table))
    }

    /// The next request has left the line. `logged` is its index and its charge, if it is an entry that may add rows.
    pub(super) fn charge(&mut self, cx: &Context, logged: Option<(u64, u64)>) {
        let (open, leader) = (self.open_want(), self.leader_mut());
        if let Some((index, bytes)) = logged {
            leader.charges.add(cx.ticks, index, bytes);
        }
        if let Some(want) = open {
            leader.want = logged.map(|(index, _)| (want, Some(index)));
        }
    }

    /// A promise must last until the push has been measured, which its giver's `index` shows.
    fn want_until(&self, index: u64) -> Option<Want> {
        let (want, logged_at) = self.leader.as_ref()?.want?;
        logged_at.is_none_or(|at| index < at).then_some(want)
    }

    pub(super) fn want_of(&self, id: ReplicaId) -> Option<Want> {
        self.want_until(self.peers.get(id).filter(|_| self.machine.members().is_voter(id))?.room.index)
    }

    /// At each tick. Returns what this replica has promised, and its rows have yet to take.
    pub(crate) fn review_promise(&mut self) -> u64 {
        if self.leader.is_some() {
            self.promise.hear(self.want_until(self.machine.rows().measured_index()));
        } else if self.followed().is_none() {
            self.promise.hear(None);
        }
        self.promise.owed_bytes(self.row_bytes())
    }

    pub(crate) fn give_room(&mut self, cx: &mut Context, allotment: &mut Allotment) {
        if self.promise.renew(self.machine.rows().measured_index(), self.row_bytes(), allotment)
            && let Some(leader) = self.followed().and_then(|id| self.peers.get(id))
        {
            cx.links.hurry(&leader.node);
        }
    }

    pub(super) fn handle_weighed(&mut self, ticket: Ticket, growth: Growth) {
        if let Some(next) = self.leader.as_mut().and_then(|leader| leader.next.as_mut()) {
            next.weight.hear(ticket, growth);
        }
        self.machine.handle_rows(ticket, crate::RowResult::Weighed(growth));
    }

    /// Says whether the node can hold these entries until they are synced and applied.
    pub(super) fn take_room_for_append(&self, cx: &mut Context, entries: &[Entry]) -> bool {
        let bytes = entries.iter().filter(|it| !self.log().holds(it.position)).map(Entry::cost_bytes).sum();
        bytes <= cx.backlog_bytes() || cx.buffers.large_appends.take(&cx.env.limits, bytes)
    }

    pub(super) fn check_size(&self, map: &ClusterMap, batch: &[u8]) -> Result<(), Refusal> {
        let max_bytes = map.max_part_bytes(self.machine.members());
        if batch.len() as u64 > max_bytes { Err(Refusal::TooLarge { max_bytes }) } else { Ok(()) }
    }

    /// Its checkpoint or its log may lead through more rows than the shard now has, so a replica that is stuck there takes a
    /// copy. Only if it lacks a committed entry do the others hold all that it has confirmed.
    fn is_stuck_behind(&self, cx: &Context, committed: Position) -> bool {
        let may_copy = self.leader.is_none() && self.floor().is_some();
        self.machine.lacks_room(cx) && may_copy && committed.index > self.log().last().index
    }

    /// One that is ahead may have gone another way from an old disk. It then halts at this question.
    pub(super) fn ask_if_held(&self, cx: &mut Context, to: ReplicaId, committed: Position) {
        if self.is_stuck_behind(cx, committed) {
            self.send(cx, to, Body::IsHeld(self.proven_position()));
        }
    }

    pub(super) fn confirm_if_held(&self, cx: &mut Context, to: ReplicaId, position: Position) {
        if self.engine.is_in_group() && !self.lacks_entry(&self.claim_at(position)) {
            self.send(cx, to, Body::Held(position));
        }
    }

    /// The one that has `committed` so much has the entry at `held`.
    pub(super) fn skip_what_does_not_fit(&mut self, cx: &mut Context, held: Position, committed: Position) {
        if self.is_stuck_behind(cx, committed) && held == self.proven_position() {
            cx.cover("replica without room for its log takes a copy");
            match self.stage {
                Stage::Loading(_) | Stage::Replaying | Stage::Joined { .. } => self.hollow_out(cx, committed),
                Stage::Copying(_) => self.restart_copy(cx),
                _ => {}
            }
        }
    }
}
