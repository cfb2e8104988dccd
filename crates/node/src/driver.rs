//! The one task that owns the node: it hands in a batch of inputs, and carries out what the node then asks.
//!
//! The clock is read anew after each input is taken from its queue. A reading from before a wait, or from
//! before the process was paused, would let an expired freshness proof pass for a current one.

use std::sync::Arc;
use std::time::Duration;

use embedps_net::signals::Signals;
use embedps_net::{Credentials, now};
use embedps_protocol::disk::Ticket;
use embedps_protocol::{
    Answer, ClusterMap, Decline, Level, NodeReport, Op, Request, Response, Role, ShardId, Time,
};
use embedps_replica::{ConnectionId, Node, Output, RowJob, RowResult, Screened};
use embedps_store::{Store, StoreEvent};
use tokio::time::{Instant, sleep, timeout};

use crate::admission::PullAdmission;
use crate::borrowing::{Borrower, Use};
use crate::busy_time::BusyTime;
use crate::cpu_clock::thread_cpu;
use crate::failpoints::Failpoints;
use crate::huge_pulls::HugePulls;
use crate::identity::OwnIdentity;
use crate::inbox::{Bulk, FromClient, Inputs, Requests, Urgent};
use crate::memory::MemoryGauge;
use crate::outlets::Clients;
use crate::peers::Peers;
use crate::rows::Rows;
use crate::seeds::Seeds;
use crate::view::View;
use crate::watch::Watch;
use crate::{Error, audit, machine};

/// The most inputs that one batch takes from each queue, so that no queue starves another.
const BATCH_INPUTS: usize = 256;
/// A batch takes no more frames after this many notes. Each note may be answered, and after a pause hundreds wait for every shard.
const BATCH_NOTES: usize = 1024;
/// A batch takes no more bulk after this long, so that the node is polled on time.
const BATCH_TIME: Duration = Duration::from_millis(1);
/// A tick visits every replica, so the three bounds above are multiplied as the node gains each such number of replicas. Otherwise
/// ticks that take as long as their period would leave the inputs no time, and the node would fall ever further behind its peers
/// and its disk.
const REPLICAS_PER_BATCH: usize = 128;
/// How often a stop that takes long says what it waits for.
const STOP_NOTICE_PERIOD: Duration = Duration::from_secs(5);
/// How long a node that has stopped waits for its sockets, and again for its disk.
const FLUSH_PATIENCE: Duration = Duration::from_secs(1);
/// How often the driver looks for new keys, since the secrets may be replaced while the node runs.
const KEYS_PERIOD: Duration = Duration::from_secs(1);

pub(crate) struct Driver {
    pub(crate) node: Node,
    pub(crate) memory: MemoryGauge,
    pub(crate) borrower: Option<Borrower>,
    pub(crate) store: Store,
    pub(crate) clients: Clients,
    pub(crate) peers: Peers,
    pub(crate) seeds: Seeds,
    pub(crate) own: OwnIdentity,
    pub(crate) rows: Rows,
    pub(crate) admission: Arc<PullAdmission>,
    pub(crate) huge_pulls: Arc<HugePulls>,
    pub(crate) watch: Watch,
    pub(crate) credentials: Credentials,
    pub(crate) failpoints: Failpoints,
    pub(crate) busy: BusyTime,
}

/// What has ended a wait of the driver's.
enum Wake {
    Signal,
    Urgent(Urgent),
    Applied(ShardId, Ticket),
    Bulk(Bulk),
    Client(FromClient),
    Timer,
}

impl Driver {
    pub(crate) async fn run(mut self, mut inputs: Inputs, mut signals: Signals) -> Result<(), Error> {
        let result = self.drive(&mut inputs, &mut signals).await;
        let Self { store, clients, peers, .. } = self;
        let _ = timeout(FLUSH_PATIENCE, async { tokio::join!(clients.flush(), peers.flush()) }).await;
        // Nothing unsynced was acknowledged, so a disk that hangs need not be waited for.
        let _ = timeout(FLUSH_PATIENCE, tokio::task::spawn_blocking(move || drop(store))).await;
        result
    }

    async fn drive(&mut self, inputs: &mut Inputs, signals: &mut Signals) -> Result<(), Error> {
        let mut stop_notice_at: Option<Time> = None;
        let mut timer = std::pin::pin!(sleep(Duration::ZERO));
        let mut timer_is_for = None;
        let mut keys_due = Time::default();
        loop {
            if now() >= keys_due {
                keys_due = now() + KEYS_PERIOD;
                self.node.set_claim_keys(self.credentials.claim_keys());
            }
            self.poll()?;
            inputs.follow_map(self.node.map());
            if self.node.is_stopped() {
                return Ok(());
            }
            // A stop has no deadline of its own, since giving up would lose what only this node's memory holds.
            if let Some(at) = stop_notice_at.as_mut().filter(|at| now() >= **at) {
                *at = now() + STOP_NOTICE_PERIOD;
                tracing::warn!(
                    replicas = self.node.unsaved_replicas(),
                    "still writing replicas from memory to the disk; if that makes no progress, check that the \
                     disk has room. Killing the node now counts as a crash"
                );
            }
            let next_tick = self.node.next_tick();
            if timer_is_for != Some(next_tick) {
                timer.as_mut().reset(Instant::now() + (next_tick - now()));
                timer_is_for = Some(next_tick);
            }

            self.busy.begin_wait(now());
            let wake = tokio::select! {
                biased;
                _ = signals.next(), if stop_notice_at.is_none() => Wake::Signal,
                Some(input) = inputs.urgent.recv() => Wake::Urgent(input),
                Some((shard, ticket)) = inputs.applied.recv(), if self.node.awaits_applied() => {
                    Wake::Applied(shard, ticket)
                }
                Some(bulk) = inputs.bulk.recv() => Wake::Bulk(bulk),
                Some(input) = inputs.clients.recv() => Wake::Client(input),
                () = &mut timer => Wake::Timer,
            };
            self.busy.begin_work(now());
            match wake {
                Wake::Signal => {
                    tracing::info!("stopping");
                    stop_notice_at = Some(now() + STOP_NOTICE_PERIOD);
                    self.node.begin_stop(now());
                }
                Wake::Urgent(input) => self.handle_urgent(input)?,
                Wake::Applied(shard, ticket) => {
                    self.node.handle_rows(now(), shard, ticket, RowResult::Applied)
                }
                Wake::Bulk(bulk) => self.handle_frame(bulk),
                Wake::Client(input) => self.handle_client(input),
                Wake::Timer => timer_is_for = None,
            }
            self.take_batch(inputs)?;
        }
    }

    fn take_batch(&mut self, inputs: &mut Inputs) -> Result<(), Error> {
        let scale = 1 + self.node.replica_count() / REPLICAS_PER_BATCH;
        let (max_inputs, max_notes) = (BATCH_INPUTS * scale, BATCH_NOTES * scale);
        let (mut urgent_notes, mut bulk_notes) = (0, 0);
        for input in std::iter::from_fn(|| inputs.urgent.try_recv().ok()).take(max_inputs) {
            urgent_notes += if let Urgent::Frame(frame, _) = &input { frame.notes.len() } else { 0 };
            self.handle_urgent(input)?;
            if urgent_notes >= max_notes {
                break;
            }
        }
        let began = now();
        while let Ok((shard, ticket)) = inputs.applied.try_recv() {
            self.node.handle_rows(began, shard, ticket, RowResult::Applied);
        }
        let enough = began + BATCH_TIME * scale as u32;
        for _ in 0..max_inputs {
            let frame = inputs.bulk.try_recv().map(|bulk| {
                bulk_notes += bulk.0.notes.len();
                self.handle_frame(bulk);
            });
            let request = inputs.clients.try_recv().map(|input| self.handle_client(input));
            if (frame.is_err() && request.is_err()) || bulk_notes >= max_notes || now() >= enough {
                break;
            }
        }
        Ok(())
    }

    fn handle_frame(&mut self, (frame, screened, _room): Bulk) {
        let now = now();
        self.watch.frame(now, &frame);
        self.node.handle_screened_frame(now, frame, screened);
    }

    fn handle_urgent(&mut self, input: Urgent) -> Result<(), Error> {
        let now = now();
        match input {
            Urgent::Frame(frame, room) => self.handle_frame((frame, Vec::new(), room)),
            Urgent::Store(StoreEvent::Disk(event)) => {
                self.watch.disk(now, &event);
                self.node.handle_disk(now, event);
            }
            Urgent::Store(StoreEvent::Failed(why)) => return Err(Error::Fatal(why)),
            Urgent::Rows(shard, ticket, result) => self.node.handle_rows(now, shard, ticket, result),
            Urgent::Seed(seed, nodes, are_most) => self.node.handle_seed(now, &seed, nodes, are_most),
            Urgent::View(reply) => drop(reply.send(self.view(now))),
        }
        Ok(())
    }

    fn view(&mut self, now: Time) -> View {
        self.count_permitted_pulls(now);
        let mut report = self.node.report(now);
        complete(&mut report, &self.watch, &self.store, now);
        let (line_bytes, line_notices) = self.admission.figures();
        View {
            report,
            line_bytes,
            line_notices,
            map: self.node.map().cloned(),
            totals: self.watch.totals.clone(),
            response_bytes: self.clients.queued_bytes(),
            peer_bytes: self.peers.queued_bytes(),
            certificate_expiry_s: self.credentials.certificate_expiry_s(),
            are_credentials_rejected: self.credentials.has_rejected_files(),
        }
    }

    fn handle_client(&mut self, input: FromClient) {
        match input {
            FromClient::Opened(id, responses) => self.clients.open(id, responses),
            FromClient::Requests(id, requests) => self.handle_requests(id, requests),
            FromClient::Upload(id, Some(since)) => self.node.begin_upload((id, self.clients.team(id)), since),
            FromClient::UploadFailed(id) => self.node.fail_upload(embedps_net::now(), id),
            FromClient::Upload(id, None) => self.node.end_upload(embedps_net::now(), id),
            FromClient::Closed(id) => {
                self.node.note_closed(embedps_net::now(), id);
                self.clients.close(id);
            }
        }
    }

    fn handle_requests(&mut self, id: ConnectionId, Requests { requests, queued, permit }: Requests) {
        self.look_at_memory(now());
        let now = now();
        self.node.note_request_wait(now - queued);
        let is_reader = self.clients.caller(id).is_some_and(|(_, role)| role == Role::Read);
        let mut permit = Some(permit);
        for (request, screened) in requests {
            self.watch.request(now, id, &request);
            if let Op::Pull { shard, .. } | Op::Scan { shard, .. } | Op::Changes { shard, .. } = request.op
                && let Some(permit) = permit.take_if(|_| is_reader)
            {
                self.node.handle_readers_pull(now, id, request);
                self.rows.expect(shard, permit);
            } else {
                self.handle_request(now, id, request, screened);
            }
        }
    }

    fn handle_request(&mut self, now: Time, id: ConnectionId, request: Request, screened: Option<Screened>) {
        let is_costly = matches!(
            request.op,
            Op::Map { .. }
                | Op::LatestMap { .. }
                | Op::WorkerMap { .. }
                | Op::LatestWorkerMap { .. }
                | Op::FreshWorkerMap { .. }
                | Op::Inspect
        );
        if is_costly && self.clients.has_had_its_time(id, now) {
            return self.clients.respond(id, Response::bare(request.id, Err(Decline::Busy)));
        }
        if let Some(wish) = audit::describe(&request.op, self.node.map().map(AsRef::as_ref))
            && let Some((from, role)) = self.clients.caller(id)
        {
            tracing::info!("{from}, with {role}, asks to {wish}");
        }
        let began = is_costly.then(thread_cpu);
        if matches!(request.op, Op::Inspect | Op::InspectAncestry) {
            self.count_permitted_pulls(now);
        }
        self.node.handle_screened_request(now, (id, self.clients.team(id)), request, screened);
        if let Some(began) = began {
            self.clients.charge_time(id, now, thread_cpu().saturating_sub(began));
        }
    }

    fn count_permitted_pulls(&mut self, now: Time) {
        for (shard, tally) in self.rows.take_tallies() {
            self.node.note_permitted_pulls(now, shard, tally.pulls, tally.rows);
            self.watch.permitted_pulls(now, shard, tally);
        }
    }

    fn look_at_memory(&mut self, now: Time) {
        if let Some(free_bytes) = self.memory.look(now, self.node.replica_count(), self.node.held_bytes()) {
            let free_bytes = self.borrower.as_ref().map_or(u64::MAX, Borrower::free_bytes).min(free_bytes);
            self.node.note_process_room(free_bytes);
            self.memory.gate.unread.note_spare(free_bytes);
        }
    }

    fn review_loan(&mut self) {
        let (Some(borrower), gate) = (&mut self.borrower, &self.memory.gate) else { return };
        self.node.borrow_memory(|row_bytes, is_loading| {
            let process_bytes = gate.process_bytes().unwrap_or(0);
            let bytes = borrower.review(Use { row_bytes, process_bytes, is_loaded: !is_loading });
            gate.borrow(bytes);
            bytes
        });
    }

    fn poll(&mut self) -> Result<(), Error> {
        self.look_at_memory(now());
        let now = now();
        self.own.follow(&self.node);
        let due = self.node.next_tick();
        self.watch.polling(now, due);
        if now >= due {
            self.node.note_cpu_times(machine::cpu_times(self.busy.total(now)));
            self.node.note_clients(self.clients.trainers());
            self.node.note_disk_room(self.store.room());
            self.review_loan();
            self.watch.backlog(now, self.node.oldest_unanswered());
            self.count_permitted_pulls(now);
            self.node.map().into_iter().for_each(|map| self.watch.follow_ranges(&map.ranges));
        }
        let (mut has_pushes, map) = (false, self.node.map().cloned());
        self.rows.replicas = self.node.replica_count();
        for output in self.node.poll(now) {
            self.watch.output(now, &output);
            match output {
                Output::Response(id, response) => {
                    respond(&mut self.clients, id, response, map.as_ref(), &self.watch, &self.store)
                }
                Output::Frame(to, lane, frame) => self.peers.send(to, lane, frame),
                Output::Meet(seed) => self.seeds.meet(seed),
                Output::Log(op) => self.store.log(op),
                Output::MarkLife(life) => self.store.mark_life(life),
                Output::Checkpoint(shard, op) => self.store.checkpoint(shard, op),
                Output::Rows(shard, job) => {
                    has_pushes |= matches!(job, RowJob::Apply { .. });
                    self.rows.run(shard, job);
                }
                Output::Page(shard, ticket, draft) => self.rows.finish_page(shard, ticket, draft),
                Output::Permit(shard, permit) => self.rows.permit(shard, permit),
                Output::Fatal(why) => return Err(Error::Fatal(why)),
            }
        }
        if has_pushes {
            self.huge_pulls.note_push(now);
        }
        self.rows.start_pushes();
        self.clients.wake_writers();
        self.rows.line_up_places();
        self.failpoints.follow(&self.node);
        Ok(())
    }
}

fn respond(
    clients: &mut Clients,
    id: ConnectionId,
    mut response: Response,
    map: Option<&Arc<ClusterMap>>,
    watch: &Watch,
    store: &Store,
) {
    let send = |clients: &mut Clients, mut response: Response| {
        response.avoid.take_if(|_| clients.access(id).is_none_or(|it| it.levels.newest < Level::THIRD));
        match (clients.access(id), &mut response.result) {
            (Some(access), Ok(answer)) => access.fit(answer, map),
            (Some(access), Err(decline)) => decline.adapt_to(access.levels),
            (None, _) => {}
        }
        clients.respond(id, response);
    };
    if !matches!(response.result, Ok(Answer::Map(_) | Answer::WorkerMap(_) | Answer::Report(_))) {
        return send(clients, response);
    }
    let (now, began) = (now(), thread_cpu());
    if let Ok(Answer::Report(report)) = &mut response.result {
        complete(report, watch, store, now);
    } else if clients.has_had_its_time(id, now) {
        // A map is encoded only now, and many may have waited for one answer of the catalog's.
        return clients.respond(id, Response::bare(response.id, Err(Decline::Busy)));
    }
    send(clients, response);
    clients.charge_time(id, now, thread_cpu().saturating_sub(began));
}

/// Adds what the IO-free node cannot know.
fn complete(report: &mut NodeReport, watch: &Watch, store: &Store, now: Time) {
    machine::fill_in(&mut report.counters);
    report.counters.disk_written_bytes = store.written_bytes();
    report.activity = watch.activity(now);
}
