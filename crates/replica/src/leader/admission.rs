//! From a request's arrival to its entry: the line, the grants for large pushes, and the entries that the leader adds by itself.

use embedps_protocol::peer::LogRate;
use embedps_protocol::{
    Answer, Change, Command, CutStep, Decline, Entry, Level, Member, PushTag, Refusal, ReplicaId, SessionId,
    ShardId, SplitStep, Team, Time,
};
use embedps_table::{Sweep, Table, TableId, TableSet, Usage};

use super::Leader;
use super::bounds::{inbox_bounds, pipe_bounds};
use super::room::{Fit, NextRequest};
use super::vetting::{Push, Vetted};
use crate::asker::{Asker, REQUEST_COST_BYTES};
use crate::context::{Env, Outbox};
use crate::grants::{Commitments, Offer, group_rate};
use crate::link::Links;
use crate::machine::Machine;
use crate::memory::Memory;
use crate::push::{Aging, AgingFacts, Attempt, Grant, Pending, Proposal};
use crate::reserve::Reserve;
use crate::view::View;

/// What becomes of a request that has left the leader's queue.
pub(crate) struct Admission {
    pub(crate) asker: Asker,
    /// The request's entry, which must be appended before any other, or else the result that the request gets at once.
    pub(crate) entry: Result<Vetted, Result<Answer, Decline>>,
    /// The voters that did not answer the request for memory in time.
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
        if let (None, Some(opening)) = (proposal.tag(), proposal.attempt()) {
            self.note_waiting(view, asker, opening);
        }
        // It may be the push of an upload, whose hold can end while it waits in line.
        if let Some(tag) = proposal.tag().filter(|_| view.env.uploads.holds().contains_key(&asker.team)) {
            self.note_waiting(view, asker, tag.into());
        }
        proposal.tag().into_iter().for_each(|tag| self.aging.arrived(tag));
        let request = (proposal.pusher(), proposal.cost_bytes(), (asker, proposal, view.env.now));
        if fits_in_log && self.inbox.take_in(view.env.now, request, inbox_bounds(view.env), reserve) {
            return Ok(());
        }
        out.cover("push declined as busy");
        Err(Decline::Busy)
    }

    /// Queues the offer of a push of `bytes`. If the queue is full, returns the offer that has lost its place, which may be this one.
    pub(crate) fn take_offer(
        &mut self,
        view: &View,
        asker: Asker,
        tag: PushTag,
        bytes: u32,
    ) -> Result<Option<(Asker, PushTag)>, Decline> {
        view.check_epoch(asker)?;
        self.note_waiting_offer(view, asker, tag);
        let first_tried = self.aging.unserved_since(tag.session).unwrap_or(view.env.now);
        let offer = Offer { asker, tag, bytes: REQUEST_COST_BYTES + bytes as usize, first_tried };
        Ok(self.inbox.offer(view.env.now, offer, inbox_bounds(view.env)).map(|it| (it.asker, it.tag)))
    }

    /// Call it for every push that is declined, so that its rows do not expire while it waits.
    pub(crate) fn note_waiting(&mut self, view: &View, asker: Asker, attempt: Attempt) {
        let (now, sessions) = (view.env.now, view.machine.state().sessions.len());
        let since = view.env.uploads.holds().get(&asker.team).map_or(now, |since| now.min(*since));
        self.aging.await_push(since..now, asker.team, attempt, sessions);
    }

    /// Holds up expiry for an offer whose session seems open. Any other offer holds it up only if it is declined:
    /// its client then cannot learn that it needs a new session.
    fn note_waiting_offer(&mut self, view: &View, asker: Asker, tag: PushTag) {
        if view.machine.applied() < self.first_index
            || view.machine.state().sessions.next_sequence(tag.session).is_some()
        {
            self.note_waiting(view, asker, tag.into());
        }
    }

    /// The clients that must repeat their offers, to show that they are still there.
    pub(crate) fn revalidate_offers(&mut self, env: &Env) -> Vec<Asker> {
        let askers = self.inbox.revalidate_offers(env.now, inbox_bounds(env));
        if !askers.is_empty() {
            self.inbox.doubted().for_each(|session| self.aging.answered(env.now, session));
        }
        askers
    }

    /// All clients with an offer in line, who must make it again because the shard has ceded a part of its range. They then
    /// learn of the child at once, and not at their turn, by which time the child may have stopped waiting for them.
    pub(crate) fn recall_offers(&mut self, now: Time) -> Vec<Asker> {
        let askers = self.inbox.doubt_offers(now);
        self.inbox.doubted().for_each(|session| self.aging.answered(now, session));
        askers
    }

    /// See [`crate::grants::Inbox::commitments`].
    pub(crate) fn commitments(&self) -> Option<Commitments> {
        self.inbox.commitments(self.majority.period_bytes())
    }

    pub(crate) fn oldest_offer(&self) -> Option<Time> {
        self.inbox.oldest_offer()
    }

    /// The answer to the session's offer, or else to the next, if there is room for it.
    pub(crate) fn grant(
        &mut self,
        view: &View,
        reserve: &Reserve,
        session: Option<SessionId>,
    ) -> Option<(Asker, Answer, Commitments)> {
        let (now, bounds) = (view.env.now, inbox_bounds(view.env));
        let offer = match session {
            _ if view.is_log_full() => None,
            Some(session) => self.inbox.grant_to(now, session, bounds, reserve),
            None => self.inbox.grant(now, bounds, reserve),
        }?;
        self.aging.granted(
            view.env.now,
            offer.tag.session,
            Grant::new(view.env.now, offer.asker, offer.bytes),
        );
        let clients = self.inbox.granted_clients();
        let commitment = Commitments { awaited_bytes: offer.bytes, clients, ..Commitments::default() };
        Some((
            offer.asker,
            Answer::Granted { credit_bytes: self.standing_grant(view, offer.bytes) },
            commitment,
        ))
    }

    pub(super) fn standing_grant(&mut self, view: &View, push_bytes: usize) -> u64 {
        self.inbox.standing_grant(
            push_bytes,
            self.majority.room_bytes(pipe_bounds(view)),
            inbox_bounds(view.env),
        )
    }

    /// Whether a request waits, and neither the log's rate, nor the bytes in flight, nor a split holds it back.
    pub(crate) fn has_admissible(&self, view: &View) -> bool {
        self.has_requests()
            && self.throttle.is_open()
            && self.majority.has_room(pipe_bounds(view))
            && !self.giving.is_sealed(view)
            && !self.giving.is_braking(view.env.now)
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
    pub(crate) fn follow_tables(&mut self, view: &View) -> Vec<Command> {
        // The catalog has no rows, and a child has its parent's tables until it opens.
        if view.range().is_none() {
            return Vec::new();
        }
        let (state, map) = (view.machine.state(), view.env.map.as_ref());
        let is_idle = !self.has_requests();
        let map = map.filter(|map| !self.tables.gathers(view.env.now, map, is_idle));
        let earlier = self.tables.proposed.clone();
        let old = earlier.as_ref().map_or(&*state.tables, |it| it.tables());
        let change = map.and_then(|map| self.tables.follow(view.machine, map));
        let mut commands = match &change {
            Some(Command::TablesOf(_, changes)) => self.shrinker.hold(view, old, &changes.defined),
            _ => Vec::new(),
        };
        // These come first, since no later leader would make up for them once the shard has the new version.
        if let Some(map) = change.as_ref().and(map) {
            commands.extend(self.vetting.lost_tables.follow(state, map, old));
            commands.extend(state.writers.stopping_outlived(map, old.version));
        }
        if let Some(is_void) =
            change.as_ref().and(map).and_then(|it| it.tombstones.postdated_after(old.version))
        {
            commands.extend(state.writers.stopping(is_void));
        }
        commands.extend(change.into_iter().chain(self.tables.forget_strays(state)));
        commands
    }

    /// At each tick.
    pub(crate) fn poll_shrink(&mut self, view: &View) -> Option<Command> {
        (!view.is_log_full() && !view.has_too_few_replicas()).then(|| self.shrinker.poll(view))?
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
        let in_epoch = if next.proposal.suits_any_epoch() { Ok(()) } else { view.check_epoch(next.asker) };
        let fit = match in_epoch {
            Ok(()) => self.account.find_room(view, out, memory, links, tables, &mut next),
            Err(_) => Some(Fit::Fits(0)),
        };
        let Some(fit) = fit else {
            self.next = Some(next);
            return None;
        };
        let (NextRequest { asker, proposal, loan: _loan, arrived, crowding, ignored_by, .. }, mut logged) =
            (next, None);
        let (tag, attempt, saves) = (proposal.tag(), proposal.attempt(), proposal.saves());
        let entry = match in_epoch.and_then(|()| self.let_writers_in(view, asker, &proposal)) {
            Ok(true) => self.vet(view, out, asker, proposal, fit).map_err(Err),
            // It needs no entry, since it would do no harm if a copy of the request were let in later.
            Ok(false) => Err(Ok(Answer::Refused(Refusal::TooManyWriters))),
            Err(decline) => Err(Err(decline)),
        };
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
            if let Some(tag) = tag
                && !matches!(command, Command::Repeat(_))
            {
                self.aging.logged(now, tag);
            }
            self.majority.send(now, index, cost_bytes);
            self.stopwatch.send(now, index);
            let shows = matches!(command, Command::Writers { .. });
            let needs_all = matches!(command, Command::Split(step) if step.is_state());
            self.unanswered.push(Pending {
                index,
                asker,
                saves,
                shows,
                needs_all,
                cost_bytes,
                arrived,
                admitted: now,
                _loan,
            });
        } else {
            out.counters.declined_pushes += u64::from(tag.is_some());
            if let Some(attempt) = attempt {
                self.note_waiting(view, asker, attempt);
            }
        }
        self.account.charge(view.env.ticks, logged, crowding.unwrap_or(0));
        Some(Admission { asker, entry, ignored_by })
    }

    fn take_next(&mut self, now: Time) -> Option<NextRequest> {
        let popped = |(request, loan)| NextRequest::new(request, loan, now);
        self.next.take().or_else(|| self.inbox.pop().map(popped))
    }

    fn let_writers_in(&mut self, view: &View, asker: Asker, proposal: &Proposal) -> Result<bool, Decline> {
        let Proposal::Command(Command::Writers { op, .. }) = proposal else { return Ok(true) };
        let state = view.machine.state();
        self.vetting.let_in(view, self.tables.at_end(state), state.writers.added_by_request(asker.team, op))
    }

    fn vet(
        &mut self,
        view: &View,
        out: &mut Outbox,
        asker: Asker,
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
            Proposal::Split(step, payload) => self.vetting.vet_split(view, asker, step, payload, fit),
            Proposal::Command(command) => {
                self.vetting.vet_command(view, out, &self.inbox, asker.team, command)
            }
            Proposal::Push { tag, writer, tables_version, batch, screened, .. } => {
                let push = Push { team: asker.team, tag, writer, tables_version, batch, screened, fit };
                self.vetting.vet_push(view, out, &mut self.inbox, self.tables.at_end(state), push)
            }
        }
    }

    /// Starts the clock of expiry in a child that has just opened.
    pub(crate) fn begin_aging(&mut self, now: Time) {
        self.aging = Aging::after_opening(now);
    }

    /// See [`Giving::advance`].
    pub(crate) fn give(&mut self, view: &View, out: &mut Outbox) -> Option<SplitStep> {
        let lifetimes_s = || view.machine.state().tables.visible().filter_map(|it| it.spec.expire_after_s);
        self.giving.advance(view, out, &|| self.aging.owes_pass(view.env.now, lifetimes_s()))
    }

    /// At each tick. See [`Aging`].
    pub(crate) fn poll_sweep(&mut self, view: &View) -> Option<Command> {
        if view.range().is_none() || view.is_log_full() || view.has_too_few_replicas() {
            return None;
        }
        let state = view.machine.state();
        let is_child = view.env.map.as_ref().is_some_and(|map| map.first_range(view.shard()).is_none());
        let shard = AgingFacts {
            age_s: state.age_s,
            may_lag: state.level() >= Level::SECOND,
            in_line: self.in_line_since(),
            is_in_line: &|session| {
                self.inbox.is_waiting(session)
                    || self.next.as_ref().is_some_and(|it| it.proposal.pusher() == Some(session))
            },
            uploads: &view.env.uploads,
            silent_since: view.silent_since(),
            // A child has its parent's, whose indexes are of another log.
            has_older_session: &|| is_child || state.sessions.has_one_opened_before(self.first_index),
            tables_of: &|team| expiring_tables(view, self.tables.at_end(state), team),
            rows: &|| rows_to_sweep_each_second(view.machine),
        };
        self.aging.poll(view.env.now, &shard)
    }

    /// See [`Aging::wait`]. It is zero if no table's rows expire.
    pub(crate) fn expiry_wait(&self, now: Time, tables: &TableSet) -> std::time::Duration {
        let wait = self.aging.wait(now);
        if wait.is_zero() || tables.tables.iter().any(|it| it.spec.expire_after_s.is_some()) {
            wait
        } else {
            Default::default()
        }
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

/// Those that are the team's, or are about to be by a rename that only the node's map shows.
fn expiring_tables(view: &View, tables: &TableSet, team: Team) -> Vec<TableId> {
    let is_own = |table: &&Table| {
        let latest = view.env.map.as_ref().and_then(|map| map.tables.get(table.id));
        latest.into_iter().chain([*table]).any(|it| team.prefix_in(&it.name).is_some())
    };
    tables
        .tables
        .iter()
        .filter(|it| it.spec.expire_after_s.is_some())
        .filter(is_own)
        .map(|it| it.id)
        .collect()
}

/// `None` if no table's rows expire. Level 1 has no other way to spare such a table while it is being restored.
fn rows_to_sweep_each_second(machine: &Machine) -> Option<u64> {
    let mut staged = machine.state().tables.tables.iter().filter(|it| it.staged.is_some());
    if machine.state().level() < Level::SECOND && staged.any(|it| it.spec.expire_after_s.is_some()) {
        return None;
    }
    let share = |(table, Usage { rows, .. }): &(_, Usage)| {
        Some(rows / u64::from(Sweep::pass_s(machine.state().tables.get(*table)?.spec.expire_after_s?)))
    };
    machine.rows().usage().iter().filter_map(share).reduce(|sum, rows| sum + rows)
}
