//! The pulls that one shard answers under its [`ReadPermit`], without the driver.
//!
//! The permit is kept under the same lock as the shard's job queue. So a pull's job follows all those that its permit counts
//! on, and precedes any for which that is withdrawn.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use embedps_protocol::{Op, Request, Time};
use embedps_replica::disk::Ticket;
use embedps_replica::{PermittedPull, Prospects, ReadPermit, RowJob, RowResult};

use crate::outlets::{Outlet, ReservedAnswer};

/// The node counts its own tickets from 1, and never gets this far.
const FIRST_TICKET: u64 = 1 << 63;
/// Of the pulls of one tick, so many are timed.
const MAX_TIMES: usize = 256;

#[derive(Default)]
pub(super) struct Pulls {
    pub(super) permit: Option<ReadPermit>,
    pub(super) prospects: Prospects,
    pub(super) tally: Tally,
    waiting: VecDeque<(Ticket, Time, Asked)>,
    waiting_bytes: usize,
    tickets: u64,
}

/// The pulls since the driver last asked. They count towards the shard's heat and the node's metrics, as all others do.
#[derive(Default)]
pub(crate) struct Tally {
    pub(crate) pulls: u64,
    pub(crate) rows: u64,
    pub(crate) hedges: u64,
    /// The keys of the first, and how many they are.
    pub(crate) sample: Option<(Bytes, usize)>,
    pub(crate) times: Vec<Duration>,
}

/// A pull, with the room for its answer.
pub(super) struct Asked(PermittedPull, ReservedAnswer);

impl Pulls {
    /// Takes the request's keys, if the permit covers it and there is room for the answer. Returns its job and its bytes.
    pub(super) fn begin(
        &mut self,
        now: Time,
        request: &mut Request,
        outlet: &Outlet,
    ) -> Option<(RowJob, usize)> {
        let pull = self.permit.as_ref()?.check(now, request, self.waiting_bytes)?;
        let Op::Pull { keys, hedge, .. } = &mut request.op else { return None };
        let (paid, bytes) = (outlet.pay_for_rows(pull.bytes)?, pull.bytes);
        self.tally.pulls += 1;
        self.tally.rows += pull.rows as u64;
        self.tally.hedges += u64::from(*hedge);
        self.tally.sample.get_or_insert_with(|| (keys.clone(), pull.rows));
        self.tickets += 1;
        let ticket = Ticket(FIRST_TICKET + self.tickets);
        self.waiting_bytes += bytes;
        self.waiting.push_back((ticket, now, Asked(pull, paid)));
        Some((RowJob::Gather { ticket, keys: std::mem::take(keys) }, bytes))
    }

    /// `None` if the ticket is the node's.
    pub(super) fn finish(&mut self, ticket: Ticket) -> Option<Asked> {
        if ticket.0 < FIRST_TICKET {
            return None;
        }
        let (_, arrived, asked) = self.waiting.remove(self.waiting.iter().position(|it| it.0 == ticket)?)?;
        self.waiting_bytes -= asked.0.bytes;
        if self.tally.times.len() < MAX_TIMES {
            self.tally.times.push(embedps_net::now() - arrived);
        }
        Some(asked)
    }

    /// Whether the pulls that wait may see the jobs behind them. Without a permit, those may not be shown yet.
    pub(super) fn may_be_put_off(&self) -> bool {
        self.permit.is_some() || self.waiting.is_empty()
    }
}

impl Asked {
    pub(super) fn answer(self, result: RowResult) {
        if let RowResult::Gathered(rows) = result {
            self.1.send(self.0.response(rows));
        }
    }
}
