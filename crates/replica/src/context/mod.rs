//! What the replicas of a node share.
//!
//! Only the wiring in [`crate::node`] and [`crate::group`] has the whole [`Context`]. A part is given what it needs of it:
//! as a rule the [`Env`] to read, and the [`Outbox`] for what it wants done.

mod disk;
mod env;
mod levels;
mod map_updates;
mod outbox;

use std::ops::Deref;

use embedps_protocol::peer::Note;
use embedps_protocol::{
    Address, Answer, Decline, LeaderHint, Membership, Response, ShardId, SignedClaim, Time,
};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

pub(crate) use self::disk::Disk;
pub(crate) use self::env::Env;
pub use self::levels::check_levels;
pub(crate) use self::levels::not_understood;
pub(crate) use self::outbox::Outbox;
use crate::Config;
use crate::asker::{Asker, Route};
use crate::buffers::Buffers;
use crate::disk::{Found, LogOp, Record, Ticket};
use crate::erasure::Asides;
use crate::given_up::GivenUp;
use crate::grants::Congestion;
use crate::link::{Delays, Links};
use crate::memory::Memory;
use crate::nonce::nonce;
use crate::read::Redirects;
use crate::split::chores::CleanupBudget;
use crate::transfer::Transfers;
use crate::trust::{Census, StartupWait};

pub(crate) struct Context {
    pub(crate) env: Env,
    pub(crate) out: Outbox,
    pub(crate) disk: Disk,
    pub(crate) memory: Memory,
    pub(crate) buffers: Buffers,
    pub(crate) links: Links,
    pub(crate) delays: Delays,
    pub(crate) redirects: Redirects,
    pub(crate) congestion: Congestion,
    pub(crate) arrival: StartupWait,
    pub(crate) census: Census,
    pub(crate) given_up: GivenUp,
    pub(crate) asides: Asides,
    pub(crate) transfers: Transfers,
    pub(crate) chores: CleanupBudget,
    pub(crate) rng: Xoshiro256PlusPlus,
    /// The one that last raised the folder's floor.
    floor_write: Ticket,
}

/// Nearly every line of wiring reads the time, a limit or the map. Whatever changes them has to name `env`.
impl Deref for Context {
    type Target = Env;

    fn deref(&self) -> &Env {
        &self.env
    }
}

impl Context {
    pub(crate) fn new(config: &Config, seed: u64, found: &Found, now: Time) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self {
            env: Env { levels: found.levels, ..Env::new(config.address.clone(), config.limits.clone(), now) },
            floor_write: Ticket::default(),
            out: Outbox::new(&config.limits),
            disk: Disk::new(found, now),
            memory: Memory::default(),
            buffers: Buffers::new(&config.limits),
            links: Links::new(&config.limits, rng.random()),
            delays: Delays::default(),
            redirects: Redirects::default(),
            congestion: Congestion::default(),
            arrival: StartupWait::new(now, config.limits.arrival_time, found.map.is_some()),
            census: Census::default(),
            given_up: GivenUp::default(),
            asides: Asides::default(),
            transfers: Transfers::new(&config.limits),
            chores: CleanupBudget::default(),
            rng,
        }
    }

    /// See [`nonce`].
    pub(crate) fn nonce(&mut self) -> u64 {
        nonce(&mut self.rng)
    }

    pub(crate) fn respond(&mut self, to: Asker, leader: Option<LeaderHint>, result: Result<Answer, Decline>) {
        let map = self.map.as_ref().filter(|_| matches!(result, Ok(Answer::Map(_) | Answer::WorkerMap(_))));
        let map_claim = map.map(|map| self.sign(ShardId::CATALOG, map.claim()).into());
        self.respond_with_claim(to, leader, map_claim, result);
    }

    /// Whether the node's memory allows a copy that makes it a new member of this group.
    ///
    /// If nobody gives way for it, the place was this node's own before it lost its disk, and the group has no other.
    pub(crate) fn has_room_to_join(&self, shard: ShardId, members: &Membership) -> bool {
        let placement = self.placement(shard);
        let is_returning =
            || placement.is_some_and(|it| members.voters.iter().all(|voter| it.target.contains(&voter.node)));
        shard == ShardId::CATALOG || !self.memory.out_of_memory || is_returning()
    }

    pub(crate) fn respond_with_claim(
        &mut self,
        to: Asker,
        leader: Option<LeaderHint>,
        map_claim: Option<Box<SignedClaim>>,
        result: Result<Answer, Decline>,
    ) {
        self.note_failed_upload(to, &result);
        let response =
            Response { leader, map_version: self.map_version(), map_claim, ..Response::bare(to.id, result) };
        self.out.respond(to, response);
    }

    /// A leader that is only busy [awaits](crate::push::Aging) the push itself. After any other decline it may go elsewhere.
    pub(crate) fn note_failed_upload(&mut self, to: Asker, result: &Result<Answer, Decline>) {
        if result.as_ref().is_err_and(|it| *it != Decline::Busy) && !matches!(to.route, Route::Relay { .. }) {
            self.env.uploads.fail(self.env.now, to.connection);
        }
    }

    /// See [`Outbox::cover`].
    pub(crate) fn cover(&mut self, path: &'static str) {
        self.out.cover(path);
    }

    pub(crate) fn send(&mut self, to: &Address, note: Note) {
        self.out.send(to, note);
    }

    /// See [`Disk::log`].
    pub(crate) fn log(&mut self, op: LogOp) {
        self.disk.log(&self.env, &mut self.out, op);
    }

    /// See [`Disk::write`].
    pub(crate) fn write(&mut self, record: Record) -> Ticket {
        self.disk.write(&mut self.out, record)
    }

    /// See [`Disk::has_trouble`].
    pub(crate) fn disk_trouble(&self) -> bool {
        self.disk.has_trouble(&self.env)
    }

    /// Returns whether a turn has begun, so that the writes must be flushed.
    pub(crate) fn begin_turn(&mut self) -> bool {
        let is_urgent = self.disk.has_urgent_writes() || self.stopping;
        self.links.begin_turn(self.env.now, self.disk.has_writes(), is_urgent)
    }

    pub(crate) fn handle_synced(&mut self, ticket: Ticket) {
        self.disk.handle_synced(&self.env, &mut self.out, ticket);
        self.links.handle_synced(self.env.now);
    }
}
