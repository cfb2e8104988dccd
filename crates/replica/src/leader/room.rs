//! A leader logs a push only into [memory that the voters have given it](crate::memory).

use bytes::Bytes;
use embedps_protocol::peer::Want;
use embedps_protocol::{ClusterMap, ReplicaId, Time};
use embedps_table::{FULL_CROWD, Table, TableSet, batch, most_crowding};

use super::Request;
use crate::asker::Asker;
use crate::context::{Env, Outbox};
use crate::link::Links;
use crate::machine::RowGrowth;
use crate::memory::{Charges, Memory};
use crate::push::Proposal;
use crate::reserve::Loan;
use crate::view::View;

/// The request that is next for a leader's log. Nothing passes it while it waits for room, which takes a few ticks.
pub(super) struct NextRequest {
    pub(super) asker: Asker,
    pub(super) proposal: Proposal,
    pub(super) loan: Loan,
    pub(super) arrived: Time,
    /// When the request left the leader's queue.
    pub(super) since: Time,
    pub(super) weight: RowGrowth,
    /// Whether it was weighed while earlier entries were still to be applied.
    is_weighed_early: bool,
    /// The most that the push adds to any group of rows with like hashes, once that has been worked out.
    pub(super) crowding: Option<u64>,
    /// The voters that did not answer the request for memory in time.
    pub(super) ignored_by: Vec<ReplicaId>,
}

impl NextRequest {
    pub(super) fn new((asker, proposal, arrived): Request, loan: Loan, since: Time) -> Self {
        Self {
            asker,
            proposal,
            loan,
            arrived,
            since,
            weight: RowGrowth::Unknown,
            is_weighed_early: false,
            ignored_by: Vec::new(),
            crowding: None,
        }
    }

    /// Whether the request has waited long enough for a minority of the voters.
    fn is_overdue(&self, env: &Env) -> bool {
        env.now - self.since >= 2 * env.election_timeout()
    }
}

/// Whether the voters have room for a push.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Fit {
    /// It adds at most so much. A deletion is charged its own size, so only a push that leaves the same rows has no charge.
    Fits(u64),
    TooMuch,
    /// So many of its rows have like hashes that the shard could no longer be copied in pieces.
    Crowded,
    /// It has new rows, and the disks are too small for more.
    OutOfDisk,
}

/// What the leader has logged against the voters' room, and what more it has asked for.
pub(crate) struct MemoryAccount {
    /// The index of the entry that opened the term.
    first_index: u64,
    charges: Charges,
    /// As `charges`, in parts of [`FULL_CROWD`].
    crowding: Charges,
    /// The leader's last request for memory, and the index of that push once it is logged.
    want: Option<(Want, Option<u64>)>,
}

impl MemoryAccount {
    pub(super) fn new(first_index: u64) -> Self {
        Self { first_index, charges: Charges::default(), crowding: Charges::default(), want: None }
    }

    /// The next request has left the line. `logged` is its index and its charge, if it is an entry that may add rows.
    pub(super) fn charge(&mut self, tick: u64, logged: Option<(u64, u64)>, crowding: u64) {
        if let Some((index, bytes)) = logged {
            self.charges.add(tick, index, bytes);
            self.crowding.add(tick, index, crowding);
        }
        if let Some(want) = self.open_want() {
            self.want = logged.map(|(index, _)| (want, Some(index)));
        }
    }

    /// Whether the leader's next request fits. `None` while it must wait to be weighed, or for the voters' answers.
    pub(super) fn find_room(
        &mut self,
        view: &View,
        out: &mut Outbox,
        memory: &Memory,
        links: &mut Links,
        tables: &TableSet,
        next: &mut NextRequest,
    ) -> Option<Fit> {
        if matches!(next.proposal, Proposal::Split(..)) && has_full_voter(view, memory) {
            return Some(Fit::TooMuch);
        }
        let Proposal::Push { batch, screened, .. } = &next.proposal else { return Some(Fit::Fits(0)) };
        let is_reserved = |table| tables.get(table).is_some_and(Table::has_reserved_room);
        let unreserved = || batch::sections(batch).flatten().filter(|section| !is_reserved(section.table));
        if unreserved().next().is_none() {
            return Some(Fit::Fits(0));
        }
        let most_bytes = batch::most_growth(batch, tables, view.machine.rows().count()).bytes;
        if most_bytes > 0
            && memory.unfit_restore.is_some_and(|key| restores(tables, batch).any(|it| it == key))
        {
            return Some(Fit::TooMuch);
        }
        let is_full = has_full_voter(view, memory) && !batch::is_import(batch);
        if !is_full && std::mem::take(&mut next.is_weighed_early) {
            next.weight = RowGrowth::Unknown;
        }
        if is_full
            && most_bytes > 0
            && self.adds_rows(view, out, tables, batch, &mut next.weight, &mut next.is_weighed_early)?
        {
            return Some(Fit::TooMuch);
        }
        // A full node has little left for buffers, so there a large push needs room for itself.
        let size = || unreserved().map(|section| section.byte_len() as u64).sum::<u64>();
        let is_large = |map: &ClusterMap| size() > map.small_part_bytes(view.members());
        let own_bytes = if is_full && view.env.map.as_deref().is_some_and(is_large) { size() } else { 0 };
        let bytes =
            own_bytes + if let RowGrowth::Known(growth) = next.weight { growth.bytes } else { most_bytes };
        if bytes == 0 {
            return Some(Fit::Fits(if most_bytes == 0 { batch.len() as u64 } else { 0 }));
        }
        let seed = view.env.map.as_ref().map_or(0, |map| map.seed);
        let crowding = *next.crowding.get_or_insert_with(|| {
            let known = screened.as_ref().and_then(|it| it.crowding(batch, tables, seed));
            known.unwrap_or_else(|| most_crowding(batch, tables, seed, view.env.limits.row_bytes))
        });
        let lacks_disk = lacks_disk(view, tables, batch, bytes - own_bytes);
        let fit = match next.weight {
            RowGrowth::Known(growth) if growth.overcrowds => Some(Fit::Crowded),
            RowGrowth::Unknown | RowGrowth::Asked(_) if self.may_overcrowd(view, crowding) => None,
            RowGrowth::Known(growth) if growth.bytes > 0 && lacks_disk => Some(Fit::OutOfDisk),
            RowGrowth::Unknown | RowGrowth::Asked(_) if lacks_disk => None,
            _ => self.ask_voters(view, next, bytes),
        };
        if fit.is_some() && next.is_overdue(view.env) {
            next.ignored_by = self.unheard_voters(view);
        }
        let last_index = view.log().last().index;
        if fit.is_none() && view.machine.applied() == last_index {
            next.weight.ask(view.env, out, view.shard(), batch);
        }
        if fit.is_none() && matches!(next.weight, RowGrowth::Known(_)) && self.open_want().is_none() {
            out.cover("push wants more than its shard's share");
            self.want = Some((Want { id: out.ticket().0, after: last_index, bytes }, None));
            view.members().others(view.meta.id).for_each(|member| links.hurry(&member.node));
        }
        fit
    }

    /// Whether the batch adds rows. `None` until it has been weighed.
    ///
    /// If each push waited for all earlier ones to be applied, a full shard would take one for each round trip. So it waits only
    /// for those that add or delete rows, which are the ones with a charge. But any push may bring an ID nearer to admission.
    fn adds_rows(
        &self,
        view: &View,
        out: &mut Outbox,
        tables: &TableSet,
        batch: &Bytes,
        weight: &mut RowGrowth,
        is_early: &mut bool,
    ) -> Option<bool> {
        let is_next = view.machine.applied() == view.log().last().index;
        match *weight {
            RowGrowth::Known(growth) if !*is_early || growth.bytes > 0 || !growth.lacks_rows => {
                return Some(growth.bytes > 0);
            }
            RowGrowth::Known(_) if is_next => *weight = RowGrowth::Unknown,
            _ => {}
        }
        let has_its_rows = self.charges.after(view.machine.applied()) == 0
            && tables.version == view.machine.state().tables.version;
        if *weight == RowGrowth::Unknown && (is_next || has_its_rows) {
            *is_early = !is_next;
            weight.ask(view.env, out, view.shard(), batch);
        }
        None
    }

    /// What earlier leaders have logged is known only once it has been measured.
    fn may_overcrowd(&self, view: &View, crowding: u64) -> bool {
        let measured = view.machine.rows().measured_index();

        let logged = self.crowding.after(measured).saturating_add(view.machine.rows().largest_crowd());
        measured < self.first_index || logged.saturating_add(crowding) > FULL_CROWD
    }

    /// The request for memory of a push that is not in the log yet.
    pub(crate) fn open_want(&self) -> Option<Want> {
        let (want, logged_at) = self.want?;
        logged_at.is_none().then_some(want)
    }

    /// A voter may get the entries, and hear of a want only with them. Each push would then wait until it is overdue.
    fn unheard_voters(&self, view: &View) -> Vec<ReplicaId> {
        let Some(want) = self.open_want() else { return Vec::new() };
        let is_unheard =
            |id| view.peers.get(id).is_some_and(|it| it.room.answer.is_none_or(|(id, _)| id != want.id));
        let voters = view.members().voters.iter().map(|voter| voter.id);
        voters.filter(|id| is_worth_a_wait(view, *id) && is_unheard(*id)).collect()
    }

    /// A majority must have room, and so must any other voter that keeps up. No minority holds pushes up for long.
    fn ask_voters(&self, view: &View, next: &NextRequest, bytes: u64) -> Option<Fit> {
        let members = view.members();
        let room = |id| match id == view.meta.id {
            true => view.machine.room(),
            false => view.peers.get(id).map(|peer| peer.room).unwrap_or_default(),
        };
        let answers = |id, fits| self.open_want().is_some_and(|it| room(id).answer == Some((it.id, fits)));
        let has_room = |id| answers(id, true) || self.charges.fit(room(id), bytes);
        let keeps_up = |id| is_worth_a_wait(view, id) && !next.is_overdue(view.env);
        let mut voters = members.voters.iter().map(|voter| voter.id);
        if voters.clone().any(|id| answers(id, false)) {
            return Some(Fit::TooMuch);
        }
        (members.is_majority(has_room)
            && voters.all(|id| has_room(id) || (id != view.meta.id && !keeps_up(id))))
        .then_some(Fit::Fits(bytes))
    }

    /// The request for memory that still stands for a voter that has measured its rows up to `index`. A promise must last until the
    /// push has been measured.
    pub(crate) fn want_until(&self, index: u64) -> Option<Want> {
        let (want, logged_at) = self.want?;
        logged_at.is_none_or(|at| index < at).then_some(want)
    }

    pub(crate) fn want_of(&self, view: &View, id: ReplicaId) -> Option<Want> {
        self.want_until(view.peers.get(id).filter(|_| view.members().is_voter(id))?.room.index)
    }
}

/// Whether the voter keeps up, and has not lately let a push wait in vain.
pub(crate) fn is_worth_a_wait(view: &View, id: ReplicaId) -> bool {
    view.peers.get(id).filter(|_| view.is_present(id)).is_some_and(|peer| {
        peer.room.index >= view.machine.applied_earlier().unwrap_or(0)
            && peer.ignored_want.is_none_or(|at| view.env.now - at >= view.env.limits.slow_memory)
    })
}

fn has_full_voter(view: &View, memory: &Memory) -> bool {
    let mut voters = view.members().voters.iter().filter_map(|voter| view.peers.get(voter.id));
    memory.out_of_memory
        || voters.any(|it| {
            it.out_of_memory && it.heard_within(view.env.limits.out_of_memory_lifetime, view.env.now)
        })
}

/// The keys of the restores whose tables the batch names.
fn restores(tables: &TableSet, batch: &[u8]) -> impl Iterator<Item = u64> {
    batch::sections(batch).flatten().filter_map(|section| tables.get(section.table)?.staged)
}

/// Whether a majority of the voters lack the disk for the batch. A minority's full disks refuse no push.
fn lacks_disk(view: &View, tables: &TableSet, batch: &[u8], growth_bytes: u64) -> bool {
    let is_load = || batch::is_import(batch) || restores(tables, batch).next().is_some();
    view.meta.members.is_majority(|id| {
        let shortage = match id == view.meta.id {
            true => view.disk.shortage,
            false => view.peers.get(id).map(|peer| peer.disk_shortage).unwrap_or_default(),
        };
        let for_push =
            shortage.for_pushes || shortage.above_mib.is_some_and(|mib| growth_bytes >> 20 > mib.into());
        if shortage.for_loads != for_push && is_load() { shortage.for_loads } else { for_push }
    })
}
