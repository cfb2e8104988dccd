//! A narrow link from each node to all workers, and the [line](PullLine) in which pulls wait for it.
//!
//! The link stands for a node's sockets too: what it has not carried yet is what they would hold.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embedps_protocol::{Answer, Decline, Op, Request, Response, Time};
use embedps_replica::{
    ConnectionId, LineLimits, MeasuredPull, Notice, PullLine, Puller, QueueOutcome, Undelivered,
};
use embedps_table::TableSet;

use crate::permits::Permits;

/// Part of a [`crate::Plan`].
#[derive(Clone, Copy, Debug)]
pub struct WorkersLink {
    /// Of the rows that one node sends. Other answers take no time, but wait behind those.
    pub bytes_per_s: f64,
    /// Without them, nodes gather every pull at once.
    pub line: Option<LineLimits>,
    /// Workers of release 0.4.0 do not.
    pub takes_notices: bool,
}

type Addressed<T> = Vec<(ConnectionId, T)>;

pub(crate) struct Line {
    link: WorkersLink,
    line: Option<PullLine>,
    /// The bytes of the pulls that are admitted and have no response.
    promised: BTreeMap<(ConnectionId, u64), usize>,
    /// Each answer on the link, with the time at which it will have left.
    unsent: VecDeque<(Duration, ConnectionId, usize)>,
    /// What the node is to handle, and what the line says by itself.
    admitted: Addressed<Request>,
    responses: Addressed<Response>,
}

impl Line {
    pub(crate) fn new(link: WorkersLink) -> Self {
        let (promised, unsent, admitted, responses) = Default::default();
        let mut line = link.line.map(PullLine::new);
        line.iter_mut().for_each(|line| line.note_crowd(true));
        Self { link, line, promised, unsent, admitted, responses }
    }

    /// Returns the request, unless it is the line's business.
    pub(crate) fn sift(
        &mut self,
        now: Time,
        from: ConnectionId,
        request: Request,
        tables: &TableSet,
        permits: &mut Permits,
    ) -> Option<Request> {
        let Some(line) = &mut self.line else { return Some(request) };
        if request.op == Op::CancelPull {
            line.cancel(from, request.id);
            return None;
        }
        let Some(bytes) = request
            .op
            .shard()
            .map(|it| permits.prospects(it))
            .and_then(|(it, permit)| it.weigh(now, permit, tables, &request))
        else {
            return Some(request);
        };
        let puller = Puller { connection: from, is_reader: false, takes_notices: self.link.takes_notices };
        match line.enter(now, puller, vec![(request, bytes)]) {
            QueueOutcome::Admitted(pulls) => self.admit(from, pulls),
            QueueOutcome::Queued(declined) => self.say(from, declined, Err(Decline::Busy)),
        }
        None
    }

    /// Gives out turns and notices. Says how soon to do so again.
    pub(crate) fn poll(
        &mut self,
        (world_now, now): (Duration, Time),
        permits: &mut Permits,
    ) -> Option<Duration> {
        let mut line = self.line.take()?;
        self.unsent.retain(|(left_at, ..)| *left_at > world_now);
        line.look(now, |connection| {
            let promised = self.promised.iter().filter(|((to, _), _)| *to == connection).map(|it| *it.1);
            let unsent = self.unsent.iter().filter(|it| it.1 == connection).map(|it| it.2);
            promised.chain(unsent).reduce(|a, b| a + b).map(|bytes| Undelivered { bytes, is_stalled: false })
        });
        while let Some((to, pulls)) = line.next_turn(now) {
            self.admit(to, pulls);
        }
        let mut has_lapsed = |shard| {
            let (prospects, permit) = permits.prospects(shard);
            prospects.are_gone(now, permit)
        };
        while let Some((to, Notice { waiting, wait, called, hopeless })) =
            line.next_notice(now, &mut has_lapsed)
        {
            self.admit(to, hopeless);
            self.say(to, waiting, Ok(Answer::Queued { wait }));
            self.say(to, called, Err(Decline::Busy));
        }
        self.line.insert(line).look_period()
    }

    pub(crate) fn take_outputs(&mut self) -> (Addressed<Request>, Addressed<Response>) {
        (std::mem::take(&mut self.admitted), std::mem::take(&mut self.responses))
    }

    /// Puts a response on the link, and says when it has left.
    pub(crate) fn send(&mut self, now: Duration, to: ConnectionId, response: &Response) -> Duration {
        let idle_at = self.unsent.back().map_or(now, |it| it.0.max(now));
        if !matches!(response.result, Ok(Answer::Queued { .. })) {
            self.promised.remove(&(to, response.id));
        }
        let Ok(Answer::Rows(rows)) = &response.result else { return idle_at };
        let left_at = idle_at + Duration::from_secs_f64(rows.len() as f64 / self.link.bytes_per_s);
        self.unsent.push_back((left_at, to, rows.len()));
        left_at
    }

    pub(crate) fn unsent_bytes(&self, now: Duration) -> usize {
        self.unsent.iter().filter(|it| it.0 > now).map(|it| it.2).sum()
    }

    pub(crate) fn set_speed(&mut self, bytes_per_s: f64) {
        self.link.bytes_per_s = bytes_per_s;
    }

    fn say(&mut self, to: ConnectionId, ids: Vec<u64>, result: Result<Answer, Decline>) {
        self.responses.extend(ids.into_iter().map(|id| (to, Response::bare(id, result.clone()))));
    }

    fn admit(&mut self, from: ConnectionId, pulls: Vec<MeasuredPull>) {
        for (pull, bytes) in pulls {
            self.promised.insert((from, pull.id), bytes);
            self.admitted.push((from, pull));
        }
    }
}

impl crate::World {
    /// Changes the speed of the [`WorkersLink`] at all nodes that run.
    pub fn set_workers_link(&mut self, bytes_per_s: f64) {
        let lines = self.machines.iter_mut().filter_map(|it| it.process.as_mut()?.line.as_mut());
        lines.for_each(|line| line.set_speed(bytes_per_s));
    }

    /// The rows that wait for the node's [`WorkersLink`].
    pub fn unsent_bytes(&self, node: usize) -> usize {
        let line = self.machines[node].process.as_ref().and_then(|it| it.line.as_ref());
        line.map_or(0, |line| line.unsent_bytes(self.now))
    }
}
