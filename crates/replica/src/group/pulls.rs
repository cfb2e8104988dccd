//! Pulls. Any voter answers one if it is fresh and has applied the client's own last acknowledged push.

use std::collections::VecDeque;

use bytes::Bytes;
use embedps_protocol::{Answer, Claims, Decline, Refusal, SignedClaim, Time, codec};
use embedps_table::{Cursor, TableSet, batch};

use super::Replica;
use crate::RowJob;
use crate::context::{Asker, Context};
use crate::disk::Ticket;
use crate::reserve::Loan;

/// What a queued request is charged besides its bytes, so that empty ones are bounded too.
pub(super) const REQUEST_COST_BYTES: usize = 256;

#[derive(Default)]
pub(super) struct Pulls {
    waiting: Vec<(Pull, Loan)>,
    gathering: VecDeque<(Ticket, Asker, usize, Loan)>,
    /// The keys of those that wait, and the keys and rows of those being gathered.
    pub(super) pending_bytes: usize,
    pub(super) last_arrival: Time,
}

pub(crate) struct Pull {
    pub(crate) asker: Asker,
    pub(crate) arrived: Time,
    pub(crate) claims: Claims,
    pub(crate) tables_version: u64,
    pub(crate) wanted: Wanted,
}

pub(crate) enum Wanted {
    Keys(Bytes),
    /// The next rows of a table, for an export.
    Page(Cursor),
}

impl Pulls {
    /// Counts what a pull is about to hold, if there is room.
    fn charge(&mut self, cx: &mut Context, bytes: usize) -> Option<Loan> {
        let bound_bytes = cx.queue_bound(cx.limits.pending_pull_bytes);
        let loan = cx.pull_reserve.cover(bytes, bound_bytes).filter(|_| self.pending_bytes < bound_bytes);
        match loan {
            Some(_) => self.pending_bytes += bytes,
            None => cx.cover("pull declined as busy"),
        }
        loan
    }
}

impl Pull {
    fn waiting_bytes(&self) -> usize {
        REQUEST_COST_BYTES
            + size_of_val(&*self.claims)
            + if let Wanted::Keys(keys) = &self.wanted { keys.len() } else { 0 }
    }
}

impl Replica {
    pub(crate) fn handle_pull(&mut self, cx: &mut Context, pull: Pull) {
        self.pulls.last_arrival = pull.arrived;
        let decline = if cx.stopping {
            Decline::Stopping
        } else if let Err(decline) = self.check_claims(cx, &pull.claims) {
            decline
        } else if !self.is_fresh(pull.arrived) {
            self.why_not(cx, Decline::Behind)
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
        if self.durable && cx.disk_trouble() {
            return self.respond(cx, asker, Err(self.why_not(cx, Decline::DiskTrouble)));
        }
        if let Some(wait) = self.queue_time(cx) {
            cx.cover("a leader tells of its backlog");
            return self.respond(cx, asker, Ok(Answer::Backlog { wait }));
        }
        let is_slow = self.voters(cx).is_struggling(self.meta.id);
        let is_ready = self.engine.is_in_group() && self.recovery.is_none() && !is_slow;
        let is_ready = self.leader.is_some() || (is_ready && self.state.members.is_voter(self.meta.id));
        self.respond(
            cx,
            asker,
            if is_ready { Ok(Answer::Done) } else { Err(self.why_not(cx, Decline::Behind)) },
        );
    }

    pub(super) fn serve_waiting_pulls(&mut self, cx: &mut Context) {
        // Each must find room anew, since its rows take far more than its keys did.
        let pulls: Vec<_> = self.pulls.waiting.drain(..).map(|(pull, _)| pull).collect();
        self.pulls.pending_bytes -= pulls.iter().map(Pull::waiting_bytes).sum::<usize>();
        pulls.into_iter().for_each(|pull| self.serve_or_hold(cx, pull));
    }

    fn serve_or_hold(&mut self, cx: &mut Context, pull: Pull) {
        let caught_up = pull.claims.iter().all(|signed| self.holds(&signed.claim))
            && self.state.tables.version >= pull.tables_version;
        if !self.is_fresh(pull.arrived) || (!caught_up && !self.is_worth_waiting(cx, &pull)) {
            return self.decline_pull(cx, pull.asker, Decline::Behind);
        }
        if !caught_up {
            return match self.pulls.charge(cx, pull.waiting_bytes()) {
                Some(loan) => self.pulls.waiting.push((pull, loan)),
                None => self.decline_pull(cx, pull.asker, Decline::Busy),
            };
        }
        let (tables, max_bytes) = (&self.state.tables, cx.limits.piece_bytes);
        let size = match &pull.wanted {
            Wanted::Keys(keys) => measure(keys, tables, cx.limits.pull_bytes),
            Wanted::Page(from) => {
                tables.get(from.table).map(|_| (0, max_bytes)).ok_or(Refusal::TableDropped(from.table))
            }
        };
        match size {
            Ok((rows, bytes)) => {
                let cost_bytes = pull.waiting_bytes() + bytes;
                let Some(loan) = self.pulls.charge(cx, cost_bytes) else {
                    return self.decline_pull(cx, pull.asker, Decline::Busy);
                };
                cx.counters.pulls += 1;
                cx.counters.pulled_rows += rows as u64;
                self.client_rows += rows as u64;
                let ticket = cx.ticket();
                self.pulls.gathering.push_back((ticket, pull.asker, cost_bytes, loan));
                let job = match pull.wanted {
                    Wanted::Keys(keys) => RowJob::Gather { ticket, keys },
                    Wanted::Page(from) => RowJob::Scan { ticket, from, max_bytes },
                };
                cx.rows(self.shard, job);
            }
            Err(refusal) => self.respond(cx, pull.asker, Ok(Answer::Refused(refusal))),
        }
    }

    /// Behind a backlog of entries, a pull is better off at another replica.
    fn is_worth_waiting(&self, cx: &Context, pull: &Pull) -> bool {
        let (log, index) =
            (self.log(), pull.claims.iter().map(|it| it.claim.position.index).max().unwrap_or(0));
        let backlog_bytes = log.cached_bytes_between(self.applied, index);
        let is_close = index <= log.last().index
            && (backlog_bytes <= 2 * cx.limits.apply_bytes * cx.threads_per_shard()
                || index <= self.applied + 2);
        is_close && cx.now - pull.arrived < cx.limits.pull_wait
    }

    pub(super) fn handle_gathered(&mut self, cx: &mut Context, ticket: Ticket, rows: Bytes) {
        if let Some((_, asker, cost_bytes, _)) =
            self.pulls.gathering.pop_front_if(|(ours, ..)| *ours == ticket)
        {
            self.pulls.pending_bytes -= cost_bytes;
            self.respond(cx, asker, Ok(Answer::Rows(rows)));
        }
    }

    fn decline_pull(&self, cx: &mut Context, asker: Asker, decline: Decline) {
        cx.counters.declined_pulls += 1;
        self.respond(cx, asker, Err(decline));
    }
}

/// The rows that the keys ask for, and their bytes.
fn measure(keys: &[u8], tables: &TableSet, max_bytes: usize) -> Result<(usize, usize), Refusal> {
    if let Some(left_out_over_bytes) = codec::left_out(keys) {
        return Err(Refusal::TooLarge { max_bytes: left_out_over_bytes.min(max_bytes as u64) });
    }
    let (mut rows, mut bytes) = (0, 0);
    for section in batch::sections(keys) {
        let section = section.map_err(|error| Refusal::Invalid(error.to_string()))?;
        let table = tables.get(section.table).ok_or(Refusal::TableDropped(section.table))?;
        if section.dim != 0 {
            return Err(Refusal::Invalid("a pull carries IDs and no values".into()));
        }
        rows += section.ids.len();
        bytes += section.ids.len() * table.spec.wire_words() as usize * size_of::<f32>();
    }
    if keys.len() + bytes > max_bytes {
        return Err(Refusal::TooLarge { max_bytes: max_bytes as u64 });
    }
    Ok((rows, bytes))
}
