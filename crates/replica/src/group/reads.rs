//! Pulls. Any voter answers one if it is [fresh](crate::read) and has applied the client's own last acknowledged push.

use embedps_protocol::{Answer, Claims, CutFate, Decline, MapUpdate, Position, ShardId, SignedClaim, Time};

use super::{Replica, Stage};
use crate::RowJob;
use crate::asker::Asker;
use crate::context::Context;
use crate::disk::Ticket;
use crate::read::{Barrier, Pull, Room, Wanted, changes};
use crate::trust::Probation;

impl Replica {
    pub(crate) fn handle_pull(&mut self, cx: &mut Context, pull: Pull) {
        self.pulls.note_arrival(pull.arrived);
        let decline = if cx.stopping {
            Decline::Stopping
        } else if let Err(decline) = self.check_claims(cx, &pull.claims) {
            decline
        } else if !self.is_fresh(pull.arrived) {
            self.why_not(cx, Decline::Behind)
        } else if let Err(decline) = self.check_showing(cx) {
            decline
        } else {
            self.learn_claims(cx, &pull.claims);
            return self.serve_or_hold(cx, pull);
        };
        self.decline_pull(cx, pull.asker, decline);
    }

    /// The client may have heard of a commit before this replica, whose next turn is then not worth waiting for.
    fn learn_claims(&mut self, cx: &Context, claims: &Claims) {
        for signed @ SignedClaim { claim, .. } in claims.iter() {
            let is_news = claim.history == self.history().id && claim.position.index > self.meta.commit;
            if is_news && cx.is_genuine(self.shard, signed) {
                self.learn_commit(claim.position);
            }
        }
    }

    /// Says who leads, whether a pull would be worth sending here, and whether a late push may just be queueing.
    pub(crate) fn handle_enquiry(&self, cx: &mut Context, asker: Asker) {
        if self.view(cx).has_disk_trouble() {
            return self.respond(cx, asker, Err(self.why_not(cx, Decline::DiskTrouble)));
        }
        if let Some(wait) = self.queue_time(cx) {
            cx.cover("a leader tells of its backlog");
            return self.respond(cx, asker, Ok(Answer::Backlog { wait }));
        }
        let is_slow = self.view(cx).voters(&cx.delays).is_struggling(self.meta.id);
        let is_ready = self.engine.is_in_group() && self.recovery.is_none() && !is_slow;
        let is_ready = self.leader.is_some() || (is_ready && self.machine.members().is_voter(self.meta.id));
        self.respond(
            cx,
            asker,
            if is_ready { Ok(Answer::Done) } else { Err(self.why_not(cx, Decline::Behind)) },
        );
    }

    pub(super) fn serve_waiting_pulls(&mut self, cx: &mut Context) {
        self.pulls.take_waiting().into_iter().for_each(|pull| self.serve_or_hold(cx, pull));
    }

    fn serve_or_hold(&mut self, cx: &mut Context, pull: Pull) {
        let caught_up = pull.claims.iter().all(|signed| self.view(cx).holds(&signed.claim))
            && self.machine.state().tables.version >= pull.tables_version;
        if !self.is_fresh(pull.arrived) || (!caught_up && !self.is_worth_waiting(cx, &pull)) {
            return self.decline_pull(cx, pull.asker, Decline::Behind);
        }
        if !caught_up {
            let Some(room) = self.room_or_decline(cx, pull.asker, pull.cost_bytes()) else { return };
            return self.pulls.hold(pull, room);
        }
        let (rows, row_bytes) =
            match pull.measure(&self.machine.state().tables, &cx.limits, self.machine.rows().largest_crowd())
            {
                Ok(size) => size,
                Err(refusal) => return self.respond(cx, pull.asker, Ok(Answer::Refused(refusal))),
            };
        if let Wanted::Page(from, Some(index)) = pull.wanted
            && let Err(fate) = self.machine.cuts().check(index, from)
        {
            return self.respond(cx, pull.asker, Err(Decline::NoCut(fate)));
        }
        let Some(room) = self.room_or_decline(cx, pull.asker, pull.cost_bytes() + row_bytes) else { return };
        cx.out.counters.pulls += 1;
        cx.out.counters.pulled_rows += rows as u64;
        self.client_rows += rows as u64;
        let ticket = cx.out.ticket();
        self.pulls.begin_gathering(ticket, pull.asker, room);
        let job = match pull.wanted {
            Wanted::Keys(keys) => RowJob::Gather { ticket, keys },
            Wanted::Page(from, frozen_at) => {
                RowJob::Scan { ticket, from, frozen_at, max_bytes: cx.limits.piece_bytes }
            }
            Wanted::Changes(mut query) => {
                let limit_bytes = self.change_readers.handle_query(cx.now, cx.change_bytes());
                cx.out.rows(self.shard, RowJob::LimitChanges(limit_bytes));
                query.max_bytes = changes::page_bytes(&query, &cx.limits);
                let claim = cx.sign(self.shard, self.view(cx).claim_at(self.applied_position()));
                RowJob::Changes { ticket, claim, query }
            }
        };
        cx.out.rows(self.shard, job);
    }

    fn room_or_decline(&self, cx: &mut Context, asker: Asker, bytes: usize) -> Option<Room> {
        let bound_bytes = cx.queue_bound(cx.limits.pending_pull_bytes);
        let room = self.pulls.find_room(asker.route, bytes, bound_bytes, &cx.buffers.pull_reserve);
        if room.is_none() {
            cx.cover("pull declined as busy");
            self.decline_pull(cx, asker, Decline::Busy);
        }
        room
    }

    /// Behind a backlog of entries, a pull is better off at another replica.
    fn is_worth_waiting(&self, cx: &Context, pull: &Pull) -> bool {
        let (log, index) =
            (self.log(), pull.claims.iter().map(|it| it.claim.position.index).max().unwrap_or(0));
        let backlog_bytes = log.cached_bytes_between(self.machine.applied(), index);
        let is_close = index <= log.last().index
            && (backlog_bytes <= 2 * cx.limits.apply_bytes * cx.threads_per_shard()
                || index <= self.machine.applied() + 2);
        is_close && cx.now - pull.arrived < cx.limits.pull_wait
    }

    pub(super) fn handle_gathered(&mut self, cx: &mut Context, ticket: Ticket, answer: Answer) {
        let Some((asker, room)) = self.pulls.finish_gathering(ticket) else { return };
        if self.view(cx).may_show(self.machine.last_visible()) {
            return self.respond(cx, asker, Ok(answer));
        }
        cx.cover("rows wait for the third voter of five");
        self.pulls.withhold(cx.now, (asker, room), answer, self.machine.last_visible());
        self.hurry_members(cx);
    }

    /// At each tick.
    pub(super) fn limit_changes(&mut self, cx: &mut Context) {
        if let Some(limit_bytes) = self.change_readers.poll_limit(cx.now, cx.change_bytes()) {
            cx.out.rows(self.shard, RowJob::LimitChanges(limit_bytes));
            self.machine.note_changed_rows();
        }
    }

    pub(super) fn decline_pull(&self, cx: &mut Context, asker: Asker, decline: Decline) {
        cx.out.counters.declined_pulls += 1;
        self.respond(cx, asker, Err(decline));
    }

    pub(crate) fn handle_barrier(&mut self, cx: &mut Context, asker: Asker, have: u64) {
        let barrier = Barrier { asker, round: cx.links.rounds.next(), arrived: cx.now, have };
        let decline = if self.leader.is_none() {
            self.why_not(cx, Decline::NotLeader)
        } else if cx.stopping {
            Decline::Stopping
        } else if self.barriers.push(barrier, cx.queue_bound(cx.limits.pending_pull_bytes)) {
            return;
        } else {
            Decline::Busy
        };
        self.respond(cx, asker, Err(decline));
    }

    pub(super) fn serve_barriers(&mut self, cx: &mut Context) {
        while let Some(Barrier { asker, round, arrived, have }) = self.barriers.oldest() {
            // One round serves all who wait, and the next is begun only when that is over.
            if !self.proofs.has_begun(round) && !self.proofs.has_proven(round) && self.can_prove(cx) {
                cx.links.rounds.begin();
                self.join_round(cx);
                self.hurry_members(cx);
                self.conclude_proofs();
            }
            // A shard's answer is only a claim.
            let may_show =
                self.shard != ShardId::CATALOG || self.view(cx).may_show(self.machine.last_visible());
            let result = if self.leader.is_none() {
                Err(Decline::NotLeader)
            } else if self.proofs.has_proven(round) && may_show {
                Ok(match &self.machine.state().map {
                    Some(map) if map.version == have => Answer::Map(MapUpdate::Deltas(Vec::new())),
                    Some(map) => Answer::Map(MapUpdate::Whole(map.clone())),
                    None => Answer::Saved {
                        claim: cx.sign(self.shard, self.view(cx).claim_at(self.applied_position())),
                        credit_bytes: 0,
                    },
                })
            } else if cx.now - arrived >= cx.limits.barrier_timeout {
                Err(self.why_not(cx, Decline::Behind))
            } else {
                break;
            };
            self.barriers.remove_oldest();
            self.respond(cx, asker, result);
        }
        self.proofs.await_from(self.barriers.oldest().map(|barrier| barrier.round));
    }

    /// The commit position, unless the replica may have known a later one before it started.
    pub(super) fn trusted_commit(&self, cx: &Context) -> Option<Position> {
        let Stage::Joined { started_at } = self.stage else { return None };
        self.log().position(self.meta.commit).filter(|committed| {
            *committed >= started_at && self.recovery.is_none() && !self.view(cx).awaits_next_majority()
        })
    }

    pub(super) fn conclude_proofs(&mut self) {
        self.proofs.conclude(self.machine.members(), |commit| {
            self.machine.state().lineage.reigns_since(commit).is_some()
        });
    }

    /// Whether this replica may answer a pull that arrived at `time`.
    pub(super) fn is_fresh(&self, time: Time) -> bool {
        self.proofs.cover(time) && self.machine.members().is_voter(self.meta.id)
    }

    pub(super) fn can_prove(&self, cx: &Context) -> bool {
        self.trusted_commit(cx).is_some() && self.probation == Probation::Over
    }

    /// Notes its own answer to the round that the node has just begun.
    pub(super) fn join_round(&mut self, cx: &Context) {
        self.proofs.begin(cx.links.rounds.newest(), cx.now, self.meta.id, self.view(cx).committed_position());
    }

    /// At each tick.
    pub(super) fn renew_proof(&mut self, cx: &mut Context) {
        if !self.can_prove(cx) {
            return;
        }
        self.join_round(cx);
        let is_in_use = self.pulls.idle_time(cx.now) <= cx.election_timeout();
        if self.proofs.needs_answers(cx.now, cx.limits.tick, is_in_use) {
            self.hurry_members(cx);
        }
    }

    pub(super) fn hurry_members(&self, cx: &mut Context) {
        let others = self.meta.members.others(self.meta.id);
        others.for_each(|member| cx.links.hurry(&member.node));
    }

    pub(crate) fn read_digest(&self, cx: &mut Context, asker: Asker, index: u64) {
        let answer = self.machine.rows().digest(index).map(|(rows, state)| Answer::Digest { rows, state });
        self.respond(cx, asker, answer.ok_or(Decline::Behind));
    }

    pub(crate) fn read_cut_writers(
        &self,
        cx: &mut Context,
        asker: Asker,
        (key, index): (u64, u64),
        skip: u32,
    ) {
        if !self.view(cx).may_show(self.machine.last_visible().min(index)) {
            return self.respond(cx, asker, Err(Decline::Behind));
        }
        let why_not =
            |fate| if self.machine.applied() < index { Decline::Behind } else { Decline::NoCut(fate) };
        self.respond(
            cx,
            asker,
            self.machine.cuts().writers(key, index, skip as usize).map(Answer::Writers).map_err(why_not),
        );
    }

    /// The rows have lost the cut since they were last measured.
    pub(super) fn handle_lost_scan(&mut self, cx: &mut Context, ticket: Ticket) {
        if let Some((asker, _room)) = self.pulls.finish_gathering(ticket) {
            self.respond(cx, asker, Err(Decline::NoCut(CutFate::OutOfRoom)));
        }
    }
}
