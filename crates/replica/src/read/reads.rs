//! Pulls. Any voter answers one if it is [fresh](super::freshness) and has applied the client's own last acknowledged push.

use std::time::Duration;

use embedps_protocol::{
    Answer, Decline, Epoch, HashRange, LeaderHint, MapUpdate, Position, Refusal, ReplicaId, ShardId, Time,
};

use super::barriers::{Barrier, Barriers, Have};
use super::changes::{self, ChangeReaders};
use super::freshness::Proofs;
use super::permit::ReadPermit;
use super::pulls::{Pull, PullPermit, Pulls, Wanted};
use crate::RowJob;
use crate::asker::Asker;
use crate::context::{Env, Outbox};
use crate::disk::Ticket;
use crate::link::Links;
use crate::machine::State;
use crate::reserve::Reserve;
use crate::view::View;

pub(crate) type Reply = (Asker, Result<Answer, Decline>);

#[derive(Default)]
pub(crate) struct Reads {
    proofs: Proofs,
    pulls: Pulls,
    barriers: Barriers,
    change_readers: ChangeReaders,
    pulled_rows: u64,
    grace: Option<Grace>,
}

/// Lets a shard that has just ceded serve pulls for its old range. No majority knew of that entry when its lease began, so the
/// child had acknowledged nothing, and the rows here are fresh for that range too.
#[derive(Clone, Copy)]
struct Grace {
    epoch: Epoch,
    lease_end: Time,
    /// That which the child has inherited. A pull for a later one asks whether the owner of its IDs has that.
    tables_version: u64,
}

impl Grace {
    fn covers(self, pull: &Pull) -> bool {
        pull.asker.epoch == self.epoch
            && pull.arrived <= self.lease_end
            && pull.tables_version <= self.tables_version
    }
}

impl Reads {
    pub(crate) fn proofs(&self) -> &Proofs {
        &self.proofs
    }

    /// Whether the replica may answer a pull that arrived at `time`.
    pub(crate) fn is_fresh(&self, view: &View, time: Time) -> bool {
        self.proofs.cover(time) && view.members().is_voter(view.meta.id)
    }

    /// At each tick at which the replica can be trusted to prove itself.
    pub(crate) fn renew_proof(&mut self, view: &View, links: &mut Links) {
        let env = view.env;
        self.join_round(view, links);
        if self.proofs.needs_answers(env.now, env.limits.tick, self.is_in_use(env)) {
            hurry_members(view, links);
        }
    }

    /// Notes its own answer to the round that the node has just begun.
    fn join_round(&mut self, view: &View, links: &Links) {
        self.proofs.begin(links.rounds.newest(), view.env.now, view.meta.id, view.committed_position());
    }

    pub(crate) fn hear_answer(&mut self, round: u64, from: ReplicaId, committed: Position) {
        self.proofs.record(round, from, committed);
    }

    pub(crate) fn conclude_proofs(&mut self, state: &State) {
        self.proofs.conclude(&state.members, |commit| state.lineage.reigns_since(commit).is_some());
    }

    pub(crate) fn forget_proofs(&mut self) {
        self.proofs.clear();
        self.end_grace();
    }

    /// Call it as the entry is applied that ends this range.
    pub(crate) fn begin_grace(&mut self, range: Option<HashRange>, tables_version: u64) {
        let lease_end = range.and(self.proofs.lease_end());
        self.grace = lease_end.map(|lease_end| Grace { epoch: Epoch::of(range), lease_end, tables_version });
    }

    /// Before any ceded row is freed.
    pub(crate) fn end_grace(&mut self) {
        self.grace = None;
    }

    fn check_epoch(&self, view: &View, pull: &Pull) -> Result<(), Decline> {
        match pull.wanted {
            Wanted::Keys(_) if self.grace.is_some_and(|it| it.covers(pull)) => Ok(()),
            // A cut keeps the range with which it was taken.
            Wanted::Pages { cut: Some(_), .. } => Ok(()),
            _ => view.check_epoch(pull.asker),
        }
    }

    pub(crate) fn note_arrival(&mut self, time: Time) {
        self.pulls.note_arrival(time);
    }

    pub(crate) fn idle_time(&self, now: Time) -> Duration {
        self.pulls.idle_time(now)
    }

    pub(crate) fn pending_bytes(&self) -> usize {
        self.pulls.pending_bytes()
    }

    /// Since the last call.
    pub(crate) fn take_pulled_rows(&mut self) -> u64 {
        std::mem::take(&mut self.pulled_rows)
    }

    /// The pulls that were held, for another try.
    pub(crate) fn take_waiting(&mut self) -> Vec<Pull> {
        self.pulls.take_waiting()
    }

    /// For the pulls that [`Self::serve_or_hold`] would serve at once, and whose rows could be shown whatever is applied meanwhile.
    /// An idle replica gives none, which spares a node with many the work of renewing them.
    pub(crate) fn permit(
        &self,
        view: &View,
        (takes_hedges, redirects): (bool, bool),
        leader: impl FnOnce() -> Option<LeaderHint>,
    ) -> Option<ReadPermit> {
        let (env, state) = (view.env, view.machine.state());
        if !self.is_in_use(env) || !self.is_fresh(view, env.now) || !view.may_show(u64::MAX) {
            return None;
        }
        if state.missing_loads().is_some() {
            return None;
        }
        Some(ReadPermit {
            cluster: env.map.as_ref()?.cluster,
            epoch: Epoch::of(view.range()),
            lease_end: self.proofs.lease_end()?,
            applied: view.claim_at(state.lineage.last()),
            tables: state.tables.clone(),
            leader: leader(),
            takes_hedges,
            redirects,
            map_version: view.map_version_of_rows(),
            queue_bytes: env.limits.pull_bytes.min(env.queue_bound(env.limits.pending_pull_bytes) / 4),
        })
    }

    fn is_in_use(&self, env: &Env) -> bool {
        self.idle_time(env.now) <= env.election_timeout()
    }

    pub(crate) fn count_pulls(&mut self, out: &mut Outbox, pulls: u64, rows: u64) {
        out.counters.pulls += pulls;
        out.counters.pulled_rows += rows;
        self.pulled_rows += rows;
    }

    /// Has the rows gather it, or keeps it until the replica has caught up. Returns the answer if it can do neither.
    pub(crate) fn serve_or_hold(
        &mut self,
        view: &View,
        out: &mut Outbox,
        reserve: &Reserve,
        pull: Pull,
    ) -> Option<Reply> {
        let in_epoch = self.check_epoch(view, &pull);
        let is_opening = in_epoch.is_err() && view.is_ready_for(pull.asker);
        if let (Err(decline), false) = (in_epoch, is_opening) {
            return Some(decline_pull(out, pull.asker, decline));
        }
        let caught_up = !is_opening
            && pull.claims.iter().all(|signed| view.holds(&signed.claim))
            && view.machine.state().tables.version >= pull.tables_version;
        if !self.is_fresh(view, pull.arrived) || (!caught_up && !is_worth_waiting(view, &pull)) {
            return Some(decline_pull(out, pull.asker, Decline::Behind));
        }
        if !caught_up {
            let Some(room) = self.find_room(view.env, reserve, pull.asker, pull.cost_bytes()) else {
                return Some(decline_as_busy(out, pull.asker));
            };
            self.pulls.hold(pull, room);
            return None;
        }
        if view.machine.state().missing_loads().is_some_and(|missing| pull.reads_any_of(missing)) {
            return Some(decline_pull(out, pull.asker, Decline::LoadMissing));
        }
        let (rows, row_bytes) = match pull.measure(
            &view.machine.state().tables,
            &view.env.limits,
            view.machine.rows().largest_crowd(),
        ) {
            Ok(size) => size,
            Err(Refusal::TableDropped(table)) if view.awaits_table(table) => {
                return Some(decline_pull(out, pull.asker, Decline::Behind));
            }
            Err(refusal) => return Some((pull.asker, Ok(Answer::Refused(refusal)))),
        };
        if let Wanted::Pages { from, cut: Some(index), .. } = pull.wanted
            && let Err(fate) = view.machine.cuts().check(index, from)
        {
            return Some((pull.asker, Err(Decline::NoCut(fate))));
        }
        let Some(room) = self.find_room(view.env, reserve, pull.asker, pull.cost_bytes() + row_bytes) else {
            return Some(decline_as_busy(out, pull.asker));
        };
        self.count_pulls(out, 1, rows as u64);
        let ticket = out.ticket();
        self.pulls.begin_gathering(ticket, pull.asker, room);
        let job = match pull.wanted {
            Wanted::Keys(keys) => RowJob::Gather { ticket, keys },
            Wanted::Pages { from, then, cut: frozen_at } => {
                RowJob::Scan { ticket, from, then, frozen_at, max_bytes: view.env.limits.piece_bytes }
            }
            Wanted::Changes(queries) => {
                let limit_bytes = self.change_readers.handle_query(view.env.now, view.env.change_bytes());
                out.rows(view.shard(), RowJob::LimitChanges(limit_bytes));
                let max_bytes = changes::answer_bytes(&view.env.limits);
                let claim = view.sign_applied();
                RowJob::Changes { ticket, claim, queries, max_bytes }
            }
        };
        out.rows(view.shard(), job);
        None
    }

    fn find_room(&self, env: &Env, reserve: &Reserve, asker: Asker, bytes: usize) -> Option<PullPermit> {
        self.pulls.find_room(asker.route, bytes, env.queue_bound(env.limits.pending_pull_bytes), reserve)
    }

    /// `None` if nobody awaits these rows, or they [may not be shown](View::may_show) yet.
    pub(crate) fn handle_gathered(
        &mut self,
        view: &View,
        out: &mut Outbox,
        links: &mut Links,
        ticket: Ticket,
        result: Result<Answer, Decline>,
    ) -> Option<Reply> {
        let ((asker, room), index) = (self.pulls.finish_gathering(ticket)?, view.machine.last_visible());
        match result {
            Ok(answer) if !view.may_show(index) => {
                out.cover("rows wait for the third voter of five");
                self.pulls.withhold(view.env.now, (asker, room), answer, index);
                hurry_members(view, links);
                None
            }
            _ => Some((asker, result)),
        }
    }

    /// The answer to the oldest pull whose rows have waited for a majority, once that is decided.
    pub(crate) fn release_next(&mut self, view: &View, out: &mut Outbox) -> Option<Reply> {
        let (index, since) = self.pulls.oldest_withheld()?;
        let may_show = view.may_show(index);
        if !may_show && view.env.now - since < view.env.election_timeout() {
            return None;
        }
        let (asker, answer) = self.pulls.release()?;
        Some(if may_show { (asker, Ok(answer)) } else { decline_pull(out, asker, Decline::Behind) })
    }

    /// At each tick. Returns whether the rows have been given a new limit.
    pub(crate) fn limit_changes(&mut self, env: &Env, out: &mut Outbox, shard: ShardId) -> bool {
        let limit_bytes = self.change_readers.poll_limit(env.now, env.change_bytes());
        limit_bytes.inspect(|bytes| out.rows(shard, RowJob::LimitChanges(*bytes))).is_some()
    }

    /// Returns whether there was room. See [`super::barriers`].
    pub(crate) fn hold_barrier(&mut self, env: &Env, links: &Links, asker: Asker, have: Have) -> bool {
        let barrier = Barrier { asker, round: links.rounds.next(), arrived: env.now, have };
        self.barriers.push(barrier, env.queue_bound(env.limits.pending_pull_bytes))
    }

    /// The answer to the oldest barrier, once that is decided. Call it until it returns `None`.
    pub(crate) fn pass_barrier(
        &mut self,
        view: &View,
        links: &mut Links,
        leads: bool,
        can_prove: impl FnOnce() -> bool,
    ) -> Option<Reply> {
        let Some(Barrier { asker, round, arrived, have }) = self.barriers.oldest() else {
            self.proofs.await_from(None);
            return None;
        };
        // One round serves all who wait, and the next is begun only when that is over.
        if !self.proofs.has_begun(round) && !self.proofs.has_proven(round) && can_prove() {
            links.rounds.begin();
            self.join_round(view, links);
            hurry_members(view, links);
            self.conclude_proofs(view.machine.state());
        }
        // A shard's answer is only a claim.
        let may_show = view.shard() != ShardId::CATALOG || view.may_show(view.machine.last_visible());
        let result = if !leads && !have.suits_follower(view) {
            Err(Decline::NotLeader)
        } else if let Err(decline) = view.check_epoch(asker) {
            Err(decline)
        } else if self.proofs.has_proven(round) && may_show {
            Ok(match (&view.machine.state().map, have) {
                (Some(map), Have::WorkerMap(known) | Have::WorkerMapOfAnyVoter(known)) => {
                    Answer::WorkerMap(view.env.map_updates.for_worker(map, known))
                }
                (Some(map), Have::Map(version)) if map.version == version => {
                    Answer::Map(MapUpdate::Deltas(Vec::new()))
                }
                (Some(map), Have::Map(_)) => Answer::Map(MapUpdate::Whole(map.clone())),
                (None, _) => Answer::Saved { claim: view.sign_applied(), credit_bytes: 0 },
            })
        } else if view.env.now - arrived >= view.env.limits.barrier_timeout {
            Err(Decline::Behind)
        } else {
            self.proofs.await_from(Some(round));
            return None;
        };
        self.barriers.remove_oldest();
        Some((asker, result))
    }
}

fn decline_pull(out: &mut Outbox, asker: Asker, decline: Decline) -> Reply {
    out.counters.declined_pulls += 1;
    (asker, Err(decline))
}

fn decline_as_busy(out: &mut Outbox, asker: Asker) -> Reply {
    out.cover("pull declined as busy");
    decline_pull(out, asker, Decline::Busy)
}

/// Behind a backlog of entries, a pull is better off at another replica.
fn is_worth_waiting(view: &View, pull: &Pull) -> bool {
    let (log, index) = (view.log(), pull.claims.iter().map(|it| it.claim.position.index).max().unwrap_or(0));
    let backlog_bytes = log.cached_bytes_between(view.machine.applied(), index);
    let is_close = index <= log.last().index
        && (backlog_bytes <= 2 * view.env.limits.apply_bytes * view.env.threads_per_shard()
            || index <= view.machine.applied() + 2);
    is_close && view.env.now - pull.arrived < view.env.limits.pull_wait
}

fn hurry_members(view: &View, links: &mut Links) {
    let others = view.meta.members.others(view.meta.id);
    others.for_each(|member| links.hurry(&member.node));
}
