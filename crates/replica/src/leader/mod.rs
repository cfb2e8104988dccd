//! All that a replica keeps and decides only while it leads.
//!
//! Requests are [admitted](admission) in order, if there is [`room`] for them and they pass [`vetting`], and get their [`answers`]
//! once a majority know that they are committed. The leader also keeps the [`tables`] and the [members](steering) in step with the
//! catalog. It appends and sends nothing itself: it returns entries and answers, and its replica carries them out.

mod admission;
mod answers;
mod bounds;
mod empty_parked;
mod handover;
mod impasses;
mod lost_tables;
mod room;
mod shrinking;
mod spread;
pub(crate) mod steering;
mod tables;
#[cfg(test)]
mod tests;
mod vetting;
mod windows;

use embedps_protocol::{Claim, Entry, Level, ReplicaId, Time};
use embedps_table::Growth;

pub(crate) use self::admission::Admission;
pub(crate) use self::handover::heir_with_newer_map;
use self::room::{MemoryAccount, NextRequest};
use self::shrinking::Shrinker;
use self::steering::Steering;
pub(crate) use self::steering::Trial;
use self::tables::Tables;
pub(crate) use self::vetting::Vetted;
use self::vetting::Vetting;
use crate::asker::Asker;
use crate::consensus::Impasses;
use crate::context::Env;
use crate::disk::Ticket;
use crate::grants::{CopyOrders, Followers, Inbox, Pipe, Replays, Stopwatch, Throttle};
use crate::machine::{Machine, State};
use crate::push::{Aging, Outcome, Proposal, Unanswered};
use crate::split::Giving;
use crate::view::View;

/// With the time of its arrival.
type Request = (Asker, Proposal, Time);
type Requests = Inbox<Asker, Request>;

/// Lives as long as one term of leadership.
pub(crate) struct Leader {
    term: u64,
    /// Of the entry that opened the term. Until it is applied, the state may lack earlier leaders' entries.
    first_index: u64,
    /// Not yet in the log, because it has enough under way, or the term is too new or is being handed over.
    inbox: Requests,
    last_tick: Time,
    next: Option<NextRequest>,
    /// In the log. `majority` counts their bytes.
    unanswered: Unanswered,
    account: MemoryAccount,
    vetting: Vetting,
    tables: Tables,
    logged_level: Level,
    aging: Aging,
    shrinker: Shrinker,
    steering: Steering,
    pub(crate) giving: Giving,
    impasses: Impasses,
    /// What is under way to a majority, and to each follower.
    majority: Pipe,
    followers: Followers,
    replays: Replays,
    copy_orders: CopyOrders,
    throttle: Throttle,
    stopwatch: Stopwatch,
    /// When it was elected, or last tried to hand over.
    last_handover: Time,
    last_heir: Option<ReplicaId>,
    checked: Option<Claim>,
    /// Whether it has proposed to halt the group.
    is_halting: bool,
}

impl Leader {
    pub(crate) fn new(term: u64, first_index: u64, now: Time) -> Self {
        Self {
            term,
            first_index,
            inbox: Inbox::default(),
            last_tick: now,
            next: None,
            unanswered: Unanswered::default(),
            account: MemoryAccount::new(first_index),
            vetting: Vetting::default(),
            tables: Tables::new(),
            logged_level: Level::FIRST,
            shrinker: Shrinker::default(),
            aging: Aging::after_election(now),
            steering: Steering::default(),
            giving: Giving::default(),
            impasses: Impasses::default(),
            majority: Pipe::default(),
            followers: Followers::default(),
            replays: Replays::default(),
            copy_orders: CopyOrders::default(),
            throttle: Throttle::default(),
            stopwatch: Stopwatch::default(),
            last_handover: now,
            last_heir: None,
            checked: None,
            is_halting: false,
        }
    }

    pub(crate) fn term(&self) -> u64 {
        self.term
    }

    pub(crate) fn account(&self) -> &MemoryAccount {
        &self.account
    }

    pub(crate) fn tables(&self) -> &Tables {
        &self.tables
    }

    pub(crate) fn aging_mut(&mut self) -> &mut Aging {
        &mut self.aging
    }

    pub(crate) fn steering(&self) -> &Steering {
        &self.steering
    }

    pub(crate) fn steering_mut(&mut self) -> &mut Steering {
        &mut self.steering
    }

    /// Of the majority.
    pub(crate) fn stopwatch(&self) -> &Stopwatch {
        &self.stopwatch
    }

    /// Whether it knows all that earlier leaders did, and is not about to halt.
    pub(crate) fn is_ready(&self, machine: &Machine) -> bool {
        machine.applied() >= self.first_index && !self.is_halting
    }

    /// Returns whether the halt has yet to be proposed.
    pub(crate) fn begin_halting(&mut self) -> bool {
        !std::mem::replace(&mut self.is_halting, true)
    }

    /// The catalog's claim, once that has been found in order in this term. See [`crate::trust`].
    pub(crate) fn checked(&self) -> Option<Claim> {
        self.checked
    }

    pub(crate) fn handle_recorded(&mut self, view: &View, recorded: Claim) {
        if view.has_reached(&recorded) {
            self.checked = Some(recorded);
        }
    }

    /// The catalog says that its map `to` came after all of `earlier`.
    pub(crate) fn handle_descent(&mut self, state: &State, earlier: &[Claim], to: Claim) {
        self.tables.handle_descent(state, earlier, to);
    }

    pub(crate) fn handle_weighed(&mut self, ticket: Ticket, growth: Growth) {
        self.next.iter_mut().for_each(|next| next.weight.hear(ticket, growth));
    }

    pub(crate) fn handle_applied(&mut self, entry: &Entry, outcome: Outcome) {
        self.vetting.handle_applied(&entry.command);
        self.tables.handle_applied(&entry.command);
        self.unanswered.handle_applied(entry.position.index, outcome);
    }

    pub(crate) fn tick(&mut self, env: &Env, is_saturated: bool) {
        let passed = env.now - std::mem::replace(&mut self.last_tick, env.now);
        if is_saturated {
            self.inbox.excuse(passed);
        } else if env.crowd_time().is_some() {
            self.inbox.excuse_if_receiving(env.now, passed, bounds::inbox_bounds(env));
        }
        self.inbox.tick(env.now, 2 * env.limits.rate_period);
        self.vetting.tick(env);
        self.majority.tick(env.now, env.limits.rate_period);
        self.followers.tick(env.now, 2 * env.limits.rate_period);
        if env.ticks.is_multiple_of(env.limits.election_ticks as u64) {
            self.unanswered.give_back_room();
        }
    }

    /// Of all that has been taken in and not yet answered.
    pub(crate) fn pending_bytes(&self) -> usize {
        self.inbox.bytes()
            + self.next.as_ref().map_or(0, |it| it.proposal.cost_bytes())
            + self.majority.bytes()
    }

    /// With the pushes that are only offered.
    pub(crate) fn queued_bytes(&self) -> usize {
        self.pending_bytes() + self.inbox.offered_bytes()
    }

    pub(crate) fn has_requests(&self) -> bool {
        self.next.is_some() || self.inbox.has_requests()
    }

    /// Since when the request that is next to be answered has been in the log, or in line for it.
    pub(crate) fn oldest_unanswered(&self) -> Option<Time> {
        let logged = self.unanswered.iter().next();
        logged.map(|pending| pending.admitted).into_iter().chain(self.in_line_since()).min()
    }

    /// When the request arrived that has waited longest, in line or in the log.
    pub(crate) fn oldest_arrival(&self) -> Option<Time> {
        let taken = self.unanswered.iter().map(|it| it.arrived).chain(self.next.iter().map(|it| it.arrived));
        taken.chain(self.inbox.oldest()).min()
    }

    pub(crate) fn has_line(&self) -> bool {
        self.in_line_since().is_some()
    }

    fn in_line_since(&self) -> Option<Time> {
        self.next.iter().map(|next| next.since).chain(self.inbox.oldest()).min()
    }

    /// When the entry that is next to be answered went into the log, and its size.
    pub(crate) fn oldest_entry(&self) -> Option<(Time, usize)> {
        let oldest = self.unanswered.iter().next()?;
        Some((oldest.admitted, oldest.cost_bytes))
    }

    /// Of the entry that is next to be answered.
    fn oldest_index(&self) -> Option<u64> {
        self.unanswered.iter().next().map(|oldest| oldest.index)
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.oldest_unanswered().is_none()
    }

    pub(crate) fn has_entries_under_way(&self) -> bool {
        self.majority.bytes() > 0
    }
}
