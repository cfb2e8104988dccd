//! What a replica answers without its log: [reads](crate::read) to clients, and reports to its node, the catalog and operators.

use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::peer::Headway;
use embedps_protocol::{
    Address, Ancestry, Answer, Claims, ClusterMap, Decline, Gauges, Impasse, LeaderHint, Membership, Phase,
    Progress, ReplicaReport, Response, ShardId, SignedClaim, Time,
};
use embedps_table::{Cursor, Portion, TableId};

use super::Replica;
use crate::asker::Asker;
use crate::catalog::{FormerNodes, Records};
use crate::context::Context;
use crate::disk::Ticket;
use crate::grants::StragglerNeed;
use crate::leader::Leader;
use crate::link::Ages;
use crate::read::{Have, Pull, ReadPermit};
use crate::stage::Stage;

impl Replica {
    pub(crate) fn handle_pull(&mut self, cx: &mut Context, pull: Pull) {
        self.reads.note_arrival(pull.arrived);
        let decline = if cx.stopping {
            Decline::Stopping
        } else if let Err(decline) = self.check_claims(cx, &pull.claims) {
            decline
        } else if !self.reads.is_fresh(&self.view(cx), pull.arrived) {
            self.trust.why_not(view!(self, cx), Decline::Behind)
        } else if let Err(decline) = self.check_showing(cx) {
            decline
        } else {
            self.learn_claims(cx, &pull.claims);
            return self.serve_or_hold(cx, pull);
        };
        cx.out.counters.declined_pulls += 1;
        self.respond(cx, pull.asker, Err(decline));
    }

    /// It must cover no pull that [`Self::handle_pull`] would decline.
    pub(crate) fn read_permit(&self, cx: &Context) -> Option<ReadPermit> {
        if cx.stopping || self.shard == ShardId::CATALOG || !self.stage.is_joined() {
            return None;
        }
        self.reads.permit(&self.view(cx), (self.takes_hedges(cx), self.redirects_pulls(cx)), || {
            self.leader_for_clients(cx)
        })
    }

    /// Not if a crowd saturates this node, and no other voter is silent or slow. All pulls are then late, and hedges would double them.
    pub(crate) fn takes_hedges(&self, cx: &Context) -> bool {
        if cx.crowd_time().is_none() || !cx.delays.own().is_saturated {
            return true;
        }
        let (view, voters) = (self.view(cx), self.view(cx).voters(&cx.delays));
        view.other_voters().any(|voter| {
            cx.delays.of(cx.now, &voter.node).is_none_or(|it| it.silence >= cx.election_timeout())
                || voters.is_slow_by_itself(voter.id)
        })
    }

    /// How busy the least busy of the other voters is, of those that answer pulls.
    pub(crate) fn least_strain_percent(&self, cx: &Context) -> Option<u8> {
        let view = self.view(cx);
        let healths = view.other_voters().filter_map(|voter| cx.delays.of(cx.now, &voter.node));
        let heard = healths.filter(|it| it.silence < cx.election_timeout());
        heard.filter_map(|it| it.strain_percent).min().filter(|_| self.shard != ShardId::CATALOG)
    }

    /// See [`crate::read::Redirects`].
    pub(crate) fn redirects_pulls(&self, cx: &Context) -> bool {
        let (strain, least) = (&cx.delays.strain, || self.least_strain_percent(cx));
        match strain.wants_no_pulls() {
            true => least().is_some(),
            false => cx.redirects.is_due() && least().is_some_and(|it| it < strain.percent()),
        }
    }

    /// See [`Response::avoid`].
    fn voter_to_avoid(&self, cx: &Context) -> Option<Address> {
        let mut nodes = self.machine.members().voters.iter().map(|voter| &voter.node);
        nodes.find(|node| cx.delays.of(cx.now, node).is_some_and(|it| it.wants_no_pulls)).cloned()
    }

    /// Whether it votes in a shard, and has fallen behind or lacks the rows. An idle replica keeps no fresh proof.
    pub(crate) fn fails_to_serve(&self, cx: &Context) -> bool {
        let is_stale = || !self.stage.is_joined() || (self.is_in_use(cx) && !self.is_fresh(cx));
        self.shard != ShardId::CATALOG && self.meta.members.is_voter(self.meta.id) && is_stale()
    }

    pub(crate) fn note_permitted_pulls(&mut self, cx: &mut Context, pulls: u64, rows: u64) {
        self.reads.note_arrival(cx.now);
        self.reads.count_pulls(&mut cx.out, pulls, rows);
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
            return self.respond(cx, asker, Err(self.trust.why_not(view!(self, cx), Decline::DiskTrouble)));
        }
        if let Some(wait) = self.queue_time(cx) {
            cx.cover("a leader tells of its backlog");
            return self.respond(cx, asker, Ok(Answer::Backlog { wait }));
        }
        let is_slow = self.view(cx).voters(&cx.delays).is_struggling(self.meta.id);
        let is_ready = self.engine.is_in_group() && !self.trust.is_recovering() && !is_slow;
        let is_ready = self.leader.is_some() || (is_ready && self.machine.members().is_voter(self.meta.id));
        self.respond(
            cx,
            asker,
            if is_ready {
                Ok(Answer::Done)
            } else {
                Err(self.trust.why_not(view!(self, cx), Decline::Behind))
            },
        );
    }

    /// Answers the reads that have waited, as far as they now can be.
    pub(super) fn serve_reads(&mut self, cx: &mut Context) {
        self.release_withheld(cx);
        self.reads.take_waiting().into_iter().for_each(|pull| self.serve_or_hold(cx, pull));
        while let (view, leads) = (view!(self, cx), self.is_leader())
            && let Some((asker, result)) = self
                .reads
                .pass_barrier(view, &mut cx.links, leads, || self.trust.can_prove(view, &self.stage))
        {
            let explain = |decline| {
                if decline == Decline::Behind {
                    self.trust.why_not(view!(self, cx), decline)
                } else {
                    decline
                }
            };
            self.respond(cx, asker, result.map_err(explain));
        }
    }

    fn serve_or_hold(&mut self, cx: &mut Context, pull: Pull) {
        if let Some((asker, result)) =
            self.reads.serve_or_hold(view!(self, cx), &mut cx.out, &cx.buffers.pull_reserve, pull)
        {
            self.respond(cx, asker, result);
        }
    }

    pub(super) fn is_fresh(&self, cx: &Context) -> bool {
        self.reads.is_fresh(&self.view(cx), cx.now)
    }

    pub(super) fn handle_gathered(
        &mut self,
        cx: &mut Context,
        ticket: Ticket,
        rows: Result<Answer, Decline>,
    ) {
        if let Some((asker, result)) =
            self.reads.handle_gathered(view!(self, cx), &mut cx.out, &mut cx.links, ticket, rows)
        {
            self.respond(cx, asker, result);
        }
    }

    pub(crate) fn handle_barrier(&mut self, cx: &mut Context, asker: Asker, have: Have) {
        let decline = if self.leader.is_none() && !have.suits_follower(view!(self, cx)) {
            self.trust.why_not(view!(self, cx), Decline::NotLeader)
        } else if cx.stopping {
            Decline::Stopping
        } else if self.reads.hold_barrier(cx, &cx.links, asker, have) {
            return;
        } else {
            Decline::Busy
        };
        self.respond(cx, asker, Err(decline));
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
            self.machine.cuts().writers(key, index, skip as usize).map(Answer::CutWriters).map_err(why_not),
        );
    }

    pub(crate) fn read_cut_origin(&self, cx: &mut Context, asker: Asker, (key, index): (u64, u64)) {
        let why_not =
            |fate| if self.machine.applied() < index { Decline::Behind } else { Decline::NoCut(fate) };
        let origin = self.machine.cuts().origin(key, index).map_err(why_not);
        self.respond(cx, asker, origin.map(|it| Answer::CutOrigin(it.clone().into())));
    }

    /// Of its state and its log.
    pub(crate) fn ancestry(&self, cx: &Context) -> Ancestry {
        self.machine.ancestry(self.log(), self.view(cx).proven_position().index)
    }

    /// Declines if the last change may not be shown, and a voter is missed that would have to take it.
    fn check_showing(&self, cx: &Context) -> Result<(), Decline> {
        if !self.view(cx).may_show(self.machine.last_visible()) && self.view(cx).has_too_few_replicas() {
            return Err(Decline::TooFewReplicas(self.trust.history_age(view!(self, cx))));
        }
        Ok(())
    }

    /// Answers the pulls whose rows have waited for the third voter, or declines them.
    pub(super) fn release_withheld(&mut self, cx: &mut Context) {
        while let Some((asker, result)) = self.reads.release_next(view!(self, cx), &mut cx.out) {
            self.respond(cx, asker, result);
        }
    }

    pub(crate) fn respond(&self, cx: &mut Context, to: Asker, result: Result<Answer, Decline>) {
        let has_halted = self.meta.halted.is_some() && self.takeover.is_none();
        let result = result.map_err(|decline| match decline {
            _ if self.is_retiring() || self.is_parting() || self.is_filling() => Decline::NotHere,
            _ if has_halted => Decline::Halted,
            decline => decline,
        });
        if let Ok(Answer::Rows(_) | Answer::Changes { .. }) = result {
            let (leader, map_version) = (self.leader_for_clients(cx), self.view(cx).map_version_of_rows());
            return cx.out.respond(to, Response { leader, map_version, ..Response::bare(to.id, result) });
        }
        // The catalog's own map may be ahead of its node's.
        let map =
            self.machine.state().map.as_ref().filter(|_| {
                matches!(result, Ok(Answer::Map(_) | Answer::WorkerMap(_) | Answer::Table { .. }))
            });
        let map_claim = map.map(|map| cx.sign(self.shard, map.claim()).into());
        if cx.crowd_time().is_some()
            && matches!(result, Ok(Answer::Saved { .. }))
            && let avoid @ Some(_) = self.voter_to_avoid(cx)
        {
            cx.cover("an acknowledgement names a slow member");
            let (leader, map_version) = (self.leader_for_clients(cx), cx.map_version());
            return cx
                .out
                .respond(to, Response { leader, map_version, avoid, ..Response::bare(to.id, result) });
        }
        cx.respond_with_claim(to, self.leader_for_clients(cx), map_claim, result);
    }

    pub(crate) fn leader_for_clients(&self, cx: &Context) -> Option<LeaderHint> {
        self.view(cx).leader_hint().filter(|_| !self.detours.cannot_relay(view!(self, cx), &cx.links))
    }

    pub(crate) fn oldest_unanswered(&self) -> Option<Time> {
        self.leader.as_ref()?.oldest_unanswered()
    }

    /// What keeps pushes from being saved, as far as this replica can tell. One that is out of its group has said why.
    pub(crate) fn hold_up(&self, cx: &Context) -> Option<&'static str> {
        let is_late =
            |since: Option<Time>| since.is_some_and(|since| cx.now - since >= cx.limits.push_patience);
        Some(match self.leader {
            _ if self.machine.lacks_room(cx) => "its rows do not fit; raise --memory-limit",
            _ if !self.engine.is_in_group() => return None,
            _ if self.view(cx).has_disk_trouble() => "its disk does not finish writes",
            None if self.engine.followed().is_none() => "it knows no leader",
            None => return None,
            Some(_) if self.view(cx).is_log_full() => "its log is full",
            Some(_) if self.trust.may_be_former() => {
                "its disk may be old, and it waits for the catalog to check that"
            }
            Some(_) if !self.is_in_office() => "it leads, but takes no pushes yet",
            Some(_) if self.view(cx).has_too_few_replicas() => {
                "it saves nothing until a majority of its replicas are rebuilt"
            }
            Some(ref leader) if is_late(leader.oldest_entry().map(|(since, _)| since)) => {
                "its pushes wait for a majority to confirm them"
            }
            Some(_) if is_late(self.oldest_unanswered()) => "its pushes wait for their turn",
            Some(_) if self.impasse(cx) == Some(Impasse::Map) => "it cannot get the newest map",
            Some(_) => return None,
        })
    }

    pub(crate) fn report(&self, cx: &Context) -> ReplicaReport {
        let phase = match self.stage {
            Stage::Founding | Stage::Loading(_) | Stage::Replaying | Stage::Gone(_) => Phase::Loading,
            _ if self.takeover.is_some() => Phase::Loading,
            _ if self.meta.halted.is_some() => Phase::Halted,
            _ if self.trust.is_recovering() || self.is_retiring() => Phase::Recovering,
            Stage::Invited { .. } | Stage::Copying(_) => Phase::Copying,

            _ if self.leader.is_some() => Phase::Leading,
            Stage::Whole | Stage::Joined { .. } => Phase::Following,
        };
        let voters = self.meta.members.voters.iter().map(|voter| &voter.node);
        ReplicaReport {
            shard: self.shard,
            id: self.meta.id,
            phase,
            fresh: self.is_fresh(cx),
            whole: self.is_whole(),
            retiring: self.is_retiring(),
            committed_updates: self.machine.committed_updates(),
            term: self.meta.term,
            last: self.last_kept(cx),
            applied: self.machine.applied(),
            level: self.machine.state().level(),
            tenancy: self.machine.tenancy(cx),
            tables_version: Some(self.machine.state().tables.version.max(self.log().tables_version)),
            load_marks: self
                .machine
                .state()
                .load_marks
                .as_ref()
                .map(|it| &it.loaded | &self.log().load_marks),
            lost_tables: self.machine.state().missing_loads().cloned().unwrap_or_default(),
            ceded_rows: self.machine.rows().ceded_rows(),
            members: self.meta.members.clone(),
            missing: self.view(cx).missing(&self.meta.members.voters),
            unreached: voters.filter(|node| cx.links.loses_large_packets(node)).cloned().collect(),
            awaited: self.trust.awaited(view!(self, cx)),
            impasse: self.impasse(cx),
            rolled_back: self.trust.is_rolled_back(view!(self, cx)),
            halted: self.meta.halted.clone().filter(|_| self.takeover.is_none()),
            updates: self.machine.state().updates,
            tables: Vec::from_iter(self.machine.rows().usage().iter().copied().filter(|(id, it)| {
                it.admitted().max(it.reserved_bytes) > 0 || self.machine.state().tables.is_parked(*id)
            })),
            row_bytes: self.machine.rows().bytes() + self.machine.rows().reserved_bytes(),
            sessions: self.machine.state().sessions.len() as u64,
            checkpoints: self.checkpoints.count(),
            gauges: self.gauges(cx.now),
            ancestry: Ancestry::default(),
        }
    }

    fn gauges(&self, now: Time) -> Gauges {
        let voters = self.meta.members.voters.iter().filter_map(|voter| self.peers.get(voter.id));
        let committed = voters.map(|peer| peer.progress).fold(self.meta.commit, u64::max);
        let progress = self.stage.progress(&self.machine.state().tables);
        Gauges {
            proof_age: self.reads.proofs().age(now),
            lag_entries: if progress.is_some() {
                0
            } else {
                committed.saturating_sub(self.machine.applied())
            },
            pull_bytes: self.reads.pending_bytes() as u64,
            push_bytes: self.leader.as_ref().map_or(0, |leader| leader.pending_bytes() as u64),
            change_bytes: self.machine.rows().change_bytes(),
            apply_bytes: self.machine.rows().applying_bytes() as u64,
            progress,
            expiry_wait: self
                .leader
                .as_ref()
                .map(|it| it.expiry_wait(now, &self.machine.state().tables))
                .unwrap_or_default(),
        }
    }

    /// Whether its size is that of its shard.
    pub(crate) fn has_all_rows(&self) -> bool {
        self.stage.headway(&self.machine, &self.checkpoints) > Headway::Rows(Cursor::END)
    }

    fn impasse(&self, cx: &Context) -> Option<Impasse> {
        self.leader.as_ref()?.impasse(&cx.limits)
    }

    /// Whether a stopping node should stay up for this replica: it leads, and has requests to answer or an heir to hand over to.
    pub(crate) fn is_needed(&self, cx: &Context) -> bool {
        self.leader
            .as_ref()
            .is_some_and(|leader| !leader.is_idle() || self.view(cx).fit_voters().next().is_some())
    }

    /// The nodes whose replicas have lagged this leader for so long, and gained nothing.
    pub(crate) fn stalled_for(&self, span: Duration) -> impl Iterator<Item = &Address> {
        self.leader.iter().flat_map(move |leader| leader.steering().stalled_for(span))
    }

    /// The members, if this replica leads and may tell the catalog.
    pub(crate) fn members_to_announce(&self, cx: &Context) -> Option<&Membership> {
        // The catalog's map ends replicas, so it takes no members from a leader that may lack its record.
        let is_checked = |leader: &Leader| leader.checked().is_some() || self.shard == ShardId::CATALOG;
        (self.leader.as_ref().is_some_and(is_checked) && self.view(cx).are_members_settled())
            .then_some(&self.meta.members)
    }

    /// For the catalog, from a leader that has been checked against it.
    ///
    /// A history that cannot save anything yet has nothing to lose. If it is lost, its claim would only halt the next.
    pub(crate) fn progress(&self, cx: &Context) -> Option<Progress> {
        let checked = self
            .leader
            .as_ref()?
            .checked()
            .filter(|_| self.is_in_office() && !self.view(cx).has_too_few_replicas())?;
        Some(Progress { checked, committed: self.view(cx).applied_claim() })
    }

    /// In the catalog's leader, unless a deposed one could still believe in them.
    pub(crate) fn records(&self, cx: &Context) -> Option<&Records> {
        (self.is_in_office() && self.is_fresh(cx)).then_some(&self.machine.state().records)
    }

    pub(crate) fn stored_trust(&self) -> crate::disk::Trust {
        self.meta.trust
    }

    /// Whether something waits for the catalog's answer.
    pub(crate) fn awaits_record(&self) -> bool {
        let is_unchecked = self.leader.as_ref().is_some_and(|leader| leader.checked().is_none());
        is_unchecked || (self.trust.awaits_record() && self.engine.is_in_group())
    }

    /// Call it at each tick.
    pub(crate) fn unfinished_work(&mut self, cx: &Context) -> Ages {
        self.oldest_work.tick(view!(self, cx), &cx.delays, self.leader.as_ref())
    }

    /// At each tick.
    pub(crate) fn follow_stragglers(&mut self, cx: &Context, need: &mut StragglerNeed) {
        let (voters, leading) = (
            self.view(cx).voters(&cx.delays),
            (self.leader.as_ref().map(Leader::stopwatch), self.windows(cx)),
        );
        self.peers.follow_stragglers(cx, &self.machine, &voters, leading, &cx.congestion, need);
    }

    /// Those pulled, and those pushed.
    pub(crate) fn take_client_rows(&mut self) -> (u64, u64) {
        (self.reads.take_pulled_rows(), std::mem::take(&mut self.pushed_rows))
    }

    pub(crate) fn row_bytes(&self) -> u64 {
        self.machine.rows().bytes()
    }

    /// What each table takes in one replica of every shard. IDs are hashed evenly, so one that has all its rows tells of all.
    pub(crate) fn table_bytes(&self, portion: Portion) -> impl Iterator<Item = (TableId, u64)> {
        let usage = if self.has_all_rows() { self.machine.rows().usage() } else { &[] };
        usage.iter().filter_map(move |(table, usage)| {
            Some((*table, (u128::from(usage.bytes) << 32).checked_div(portion.of(1 << 32).into())? as u64))
        })
    }

    /// The map, in a replica of the catalog.
    pub(crate) fn map(&self) -> Option<&Arc<ClusterMap>> {
        self.machine
            .state()
            .map
            .as_ref()
            .filter(|_| self.takeover.is_none() && !matches!(self.stage, Stage::Founding))
    }

    pub(crate) fn former_nodes(&self) -> &FormerNodes {
        &self.machine.state().former_nodes
    }

    /// The leader to which a client's request is to be passed on now.
    pub(crate) fn begin_relay(&mut self, cx: &Context) -> Option<Address> {
        self.detours.begin_relay(view!(self, cx), &cx.links).cloned()
    }

    pub(crate) fn is_throttled(&self) -> bool {
        self.leader.as_ref().is_some_and(Leader::is_throttled)
    }

    pub(crate) fn has_waiting_requests(&self) -> bool {
        self.leader.as_ref().is_some_and(Leader::has_requests)
    }

    pub(crate) fn has_entries_under_way(&self) -> bool {
        self.leader.as_ref().is_some_and(Leader::has_entries_under_way)
    }

    /// It has won an election, but no majority has taken an entry from it yet.
    pub(crate) fn is_unconfirmed_leader(&self) -> bool {
        self.is_leader() && !self.engine.has_committed_in_term()
    }

    /// The longest that any request has waited at this leader. A client whose push is older concludes that it is lost.
    fn queue_time(&self, cx: &Context) -> Option<Duration> {
        let leader = self.leader.as_ref()?;
        let wait = cx.now - leader.oldest_arrival()?;
        // A longer wait makes workers slow down. But a log that stalls without a line is an outage, which they ride out.
        let has_line = leader.has_line() && self.is_in_office() && !self.has_admissible(cx);
        Some(if has_line { wait } else { wait.min(cx.limits.push_patience) })
    }
}
