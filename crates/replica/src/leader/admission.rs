//! From a request's arrival to its entry: the line, the grants for large pushes, and the entries that the leader adds by itself.

use embedps_protocol::peer::LogRate;
use embedps_protocol::{
    Answer, Change, Command, CutStep, Decline, Entry, Member, PushTag, ReplicaId, ShardId, Time,
};
use embedps_table::{Sweep, Usage};

use super::Leader;
use super::bounds::{inbox_bounds, pipe_bounds};
use super::room::{Fit, Next};
use super::vetting::{Push, Vetted};
use crate::asker::{Asker, REQUEST_COST_BYTES};
use crate::context::{Env, Outbox};
use crate::grants::{Offer, group_rate};
use crate::link::Links;
use crate::machine::Machine;
use crate::memory::Memory;
use crate::push::{Pending, Proposal};
use crate::reserve::Reserve;
use crate::view::View;

/// A request has left the line.
pub(crate) struct Admission {
    pub(crate) asker: Asker,
    /// The leader counts on its being appended before any other.
    pub(crate) entry: Result<Vetted, Decline>,
    /// The voters for whose word on room it has waited in vain.
    pub(crate) ignored_by: Vec<ReplicaId>,
}

impl Leader {
    pub(crate) fn take_in(
        &mut self,
        view: &View,
        out: &mut Outbox,
        reserve: &Reserve,
        asker: Asker,
        proposal: Proposal,
    ) -> Result<(), Decline> {
        let fits_in_log = !view.is_log_full() || proposal.is_an_operators();
        let request = (proposal.pusher(), proposal.cost_bytes(), (asker, proposal));
        if fits_in_log && self.inbox.take_in(view.env.now, request, inbox_bounds(view.env), reserve) {
            return Ok(());
        }
        out.cover("push declined as busy");
        Err(Decline::Busy)
    }

    /// Puts a push of so many bytes in line, before it is sent.
    pub(crate) fn take_offer(
        &mut self,
        view: &View,
        asker: Asker,
        tag: PushTag,
        bytes: u32,
    ) -> Result<(), Decline> {
        view.check_epoch(asker)?;
        self.note_waiting_offer(view, tag);
        let offer = Offer { asker, tag, bytes: REQUEST_COST_BYTES + bytes as usize };
        self.inbox.offer(view.env.now, offer, inbox_bounds(view.env)).then_some(()).ok_or(Decline::Busy)
    }

    /// Call it for every push that is declined, so that its rows do not expire while it waits.
    pub(crate) fn note_waiting(&mut self, view: &View) {
        self.aging.turned_away(view.env.now);
    }

    /// Only if its session is open, as far as this replica can tell. Any other offer holds up expiry only if it is declined:
    /// its client then cannot learn that it needs a new session.
    fn note_waiting_offer(&mut self, view: &View, tag: PushTag) {
        if view.machine.applied() < self.first_index
            || view.machine.state().sessions.next_sequence(tag.session).is_some()
        {
            self.note_waiting(view);
        }
    }

    /// Those who must offer their pushes again.
    pub(crate) fn doubt_offers(&mut self, env: &Env) -> Vec<Asker> {
        self.inbox.doubt_offers(env.now, inbox_bounds(env))
    }

    /// The next offer that there is room for, and its answer.
    pub(crate) fn grant_next(&mut self, view: &View, reserve: &Reserve) -> Option<(Asker, Answer)> {
        if view.is_log_full() {
            return None;
        }
        let offer = self.inbox.grant(view.env.now, inbox_bounds(view.env), reserve)?;
        self.note_waiting_offer(view, offer.tag);
        Some((offer.asker, Answer::Granted { credit_bytes: self.standing_grant(view, offer.bytes) }))
    }

    pub(super) fn standing_grant(&mut self, view: &View, push_bytes: usize) -> u64 {
        self.inbox.standing_grant(
            push_bytes,
            self.majority.room_bytes(pipe_bounds(view)),
            inbox_bounds(view.env),
        )
    }

    /// Whether a request waits, and little enough is under way to let it in.
    pub(crate) fn has_admissible(&self, view: &View) -> bool {
        self.has_requests() && self.throttle.is_open() && self.majority.has_room(pipe_bounds(view))
    }

    /// The entry that raises the group to its node's level. It must come before any tables of that level.
    pub(crate) fn follow_level(&mut self, view: &View) -> Option<Command> {
        let level = view.env.levels.active;
        let logged = std::mem::replace(&mut self.logged_level, level).max(view.machine.state().level());
        (level > logged).then(|| match view.shard() {
            ShardId::CATALOG => Command::Catalog(vec![Change::Level(level)]),
            _ => Command::Level(level),
        })
    }

    /// A push is checked against the tables, so these entries must go into the log before any is admitted.
    pub(crate) fn follow_tables(&mut self, view: &View) -> [Option<Command>; 2] {
        let (state, map) =
            (view.machine.state(), view.env.map.as_ref().filter(|_| view.shard() != ShardId::CATALOG));
        let is_idle = !self.has_requests();
        let map = map.filter(|map| !self.tables.gathers(view.env.now, map, is_idle));
        [map.and_then(|map| self.tables.follow(state, map)), self.tables.forget_strays(state)]
    }

    pub(crate) fn awaits_memory(&self) -> bool {
        self.next.is_some()
    }

    /// `None` if the line is empty, or its first request has to wait for memory.
    pub(crate) fn admit_next(
        &mut self,
        view: &View,
        out: &mut Outbox,
        memory: &Memory,
        links: &mut Links,
    ) -> Option<Admission> {
        let now = view.env.now;
        let mut next = self.take_next(now)?;
        let tables = self.tables.at_end(view.machine.state());
        let Some(fit) = self.account.find_room(view, out, memory, links, tables, &mut next) else {
            self.next = Some(next);
            return None;
        };
        let (Next { asker, proposal, loan: _loan, crowding, ignored_by, .. }, mut logged) = (next, None);
        let (tag, holds_push, saves) = (proposal.tag(), proposal.holds_up_a_push(), proposal.saves());
        let entry = view.check_epoch(asker).and_then(|()| self.vet(view, out, proposal, fit));
        if let Ok(Vetted { before, command, payload }) = &entry {
            let index = view.log().last().index + 1 + u64::from(before.is_some());
            // The answers to all that is let in may be made at once.
            let answer_bytes = match command {
                Command::Writers { op, .. } => view.machine.state().writers.answer_bytes(op),
                _ => 0,
            };
            // A repeat has left its rows behind, and must not take the place of a new push.
            let cost_bytes = REQUEST_COST_BYTES + command.extra_bytes() + payload.len() + answer_bytes;
            if let (Command::Push(_) | Command::Write(..), Fit::Fits(bytes)) = (command, fit) {
                logged = Some((index, bytes));
            }
            if tag.is_some() && !matches!(command, Command::Repeat(_)) {
                self.aging.logged();
            }
            self.majority.send(now, index, cost_bytes);
            self.stopwatch.send(now, index);
            let shows = matches!(command, Command::Writers { .. });
            self.unanswered.push(Pending { index, asker, saves, shows, cost_bytes, admitted: now, _loan });
        } else {
            out.counters.declined_pushes += u64::from(tag.is_some());
            if holds_push {
                self.note_waiting(view);
            }
        }
        self.account.charge(view.env.ticks, logged, crowding.unwrap_or(0));
        Some(Admission { asker, entry, ignored_by })
    }

    fn take_next(&mut self, now: Time) -> Option<Next> {
        let popped = |((asker, proposal), loan)| Next::new(asker, proposal, loan, now);
        self.next.take().or_else(|| self.inbox.pop().map(popped))
    }

    fn vet(
        &mut self,
        view: &View,
        out: &mut Outbox,
        proposal: Proposal,
        fit: Fit,
    ) -> Result<Vetted, Decline> {
        let state = view.machine.state();
        match proposal {
            // The node has checked these against the tables of its map.
            Proposal::Command(Command::Noop | Command::Cut(CutStep::Take { .. }))
                if view.shard() != ShardId::CATALOG
                    && !view.env.map.as_ref().is_some_and(|map| self.tables.have_reached(state, map)) =>
            {
                Err(Decline::Behind)
            }
            Proposal::Command(command) => self.vetting.vet_command(view, out, &self.inbox, command),
            Proposal::Push { tag, writer, tables_version, batch, screened, .. } => {
                let push = Push { tag, writer, tables_version, batch, screened, fit };
                self.vetting.vet_push(view, out, &mut self.inbox, self.tables.at_end(state), push)
            }
        }
    }

    /// At each tick. See [`crate::push::Aging`].
    pub(crate) fn poll_sweep(&mut self, view: &View) -> Option<Sweep> {
        if view.is_log_full() || view.has_too_few_replicas() {
            return None;
        }
        let (age_s, in_line) = (view.machine.state().age_s, self.in_line_since());
        self.aging.poll(view.env.now, age_s, in_line, || rows_to_sweep_each_second(view.machine))
    }

    /// At each tick. The members' disks say [how fast](crate::grants::LogPace) it may log.
    pub(crate) fn throttle_pushes(&mut self, view: &View, own_rate: Option<LogRate>) {
        let rate = |member: &Member| match member.id == view.meta.id {
            true => own_rate,
            false => view.peers.get(member.id).filter(|_| view.is_present(member.id))?.log_rate,
        };
        let members = &view.meta.members;
        let [voters, learners] =
            [&members.voters, &members.learners].map(|it| Vec::from_iter(it.iter().filter_map(rate)));
        let bytes_per_s = group_rate(&voters, &learners, members.majority());
        self.throttle.tick(bytes_per_s, view.env.limits.tick);
    }

    /// With the entry of each request, once it is in the log.
    pub(crate) fn note_logged(&mut self, entry: &Entry) {
        self.throttle.charge(entry.cost_bytes());
    }

    /// Whether a request waits for the rate.
    pub(crate) fn is_throttled(&self) -> bool {
        self.has_requests() && !self.throttle.is_open()
    }
}

/// `None` if no table's rows expire, or while such a table is being restored, since no push can keep its rows alive.
fn rows_to_sweep_each_second(machine: &Machine) -> Option<u64> {
    if machine.state().tables.tables.iter().any(|it| it.staged.is_some() && it.spec.expire_after_s.is_some())
    {
        return None;
    }
    let share = |(table, Usage { rows, .. }): &(_, Usage)| {
        Some(rows / u64::from(Sweep::pass_s(machine.state().tables.get(*table)?.spec.expire_after_s?)))
    };
    machine.rows().usage().iter().filter_map(share).reduce(|sum, rows| sum + rows)
}
