//! Acts on the inputs and on the time: advances the replicas that were touched, and runs ticks and turns.

use std::time::Duration;

use embedps_protocol::{ShardId, Time};

use super::Node;
use super::hold_ups::HoldUpReport;
use crate::Output;
use crate::context::{Context, Outbox};
use crate::group::Sender;
use crate::link::{Ages, CpuTimes, Reading};

impl Node {
    /// When [`Node::poll`] must be called, if no input comes first.
    pub fn next_tick(&self) -> Time {
        self.cx
            .links
            .deadline(self.cx.now, self.cx.disk.has_writes())
            .map_or(self.next_tick, |deadline| deadline.min(self.next_tick))
    }

    /// Acts on the inputs so far and on the time, and returns what the driver must do.
    pub fn poll(&mut self, now: Time) -> impl Iterator<Item = Output> + '_ {
        self.set_time(now);
        if now >= self.next_tick {
            // Ticks missed in a pause are not made up for: the others' messages are still in the sockets.
            self.measure_delay(now - self.next_tick);
            let late = now - self.next_tick >= self.cx.limits.tick;
            self.next_tick = if late { now } else { self.next_tick } + self.cx.limits.tick;
            self.tick();
        }
        self.settle();
        loop {
            if self.cx.links.end_turn(self.cx.now) {
                self.end_turn();
            } else if self.cx.begin_turn() {
                self.replicas.values_mut().for_each(|replica| replica.save_commit(&mut self.cx));
                self.cx.disk.flush(&self.cx.env, &mut self.cx.out);
            } else {
                break;
            }
        }
        self.cx.links.take_ready().into_iter().for_each(|frame| self.emit_frame(frame));
        let mut outputs = std::mem::take(&mut self.cx.out.outputs);
        self.permits.follow_map(self.cx.map_version());
        self.permits.review(&mut outputs, |shard| {
            self.replicas.get(&shard).filter(|_| self.cx.placement(shard).is_some())?.read_permit(&self.cx)
        });
        self.cx.out.outputs = outputs;
        self.cx.out.outputs.drain(..)
    }

    /// Does all that the inputs have made possible, and hands the notes for other nodes to their links.
    fn settle(&mut self) {
        loop {
            while let Some(shard) = (self.touched.pop_first())
                .or_else(|| self.cx.buffers.read_backs.call_next(self.cx.now, &self.cx.env.limits))
            {
                self.advance(shard);
            }
            let own: Vec<_> =
                self.cx.out.notes.extract_if(.., |(to, _)| *to == self.cx.env.address).collect();
            if own.is_empty() && !self.end_handovers() {
                break;
            }
            for (node, note) in own {
                let (out_of_memory, map_version) = (self.cx.memory.out_of_memory, self.cx.map_version());
                let sender = Sender { node: &node, out_of_memory, map_version, echo: None, via: None };
                self.handle_note(&sender, note);
            }
        }
        self.grant_offers();
        self.cx.links.post(self.cx.out.notes.drain(..));
    }

    fn end_turn(&mut self) {
        for (shard, replica) in &mut self.replicas {
            if replica.send_entries(&mut self.cx) {
                self.touched.insert(*shard);
            }
        }
        self.settle();
        self.replicas.values_mut().for_each(|replica| replica.send_statuses(&mut self.cx));
        let Context { out, links, env, .. } = &mut self.cx;
        links.post(out.notes.extract_if(.., |(to, _)| *to != env.address));
        links.send();
        self.favour_quick_peers();
        self.settle();
    }

    /// The request that comes next has waited this long in the driver's queue. That counts towards the node's delay.
    pub fn note_request_wait(&mut self, wait: Duration) {
        self.request_wait = wait;
    }

    /// Call it before each [`Node::poll`] that is due by [`Node::next_tick`].
    pub fn note_cpu_times(&mut self, times: CpuTimes) {
        self.cpu_times = times;
    }

    /// Likewise, with the number of connections that may push.
    pub fn note_clients(&mut self, clients: u32) {
        self.cx.env.clients = clients;
        self.cx.links.space_turns(&self.cx.env);
    }

    fn measure_delay(&mut self, tick_lateness: Duration) {
        let cx = &mut self.cx;
        // Replicas in memory do not wait for the disk.
        let is_awaited = self.replicas.is_empty() || self.replicas.values().any(|it| it.is_durable());
        let disk = if is_awaited { cx.disk.wait(cx) } else { Duration::ZERO };
        let own = Ages { local: disk.max(std::mem::take(&mut self.request_wait)), disk, ..Ages::default() };
        let ages = self.replicas.values_mut().map(|replica| replica.unfinished_work(cx)).fold(own, Ages::max);
        cx.delays.tick(cx.now, &cx.env.limits, tick_lateness, ages, self.cpu_times);
        self.measure_strain();
    }

    fn measure_strain(&mut self) {
        let (cx, replicas) = (&self.cx, self.replicas.values());
        let in_line = self.oldest_unanswered().map_or(Duration::ZERO, |since| cx.now - since);
        // Pulls and entries that wait for an idle node wait for its disk, which fewer shards would not make quicker.
        let own = cx.delays.own();
        let reading = Reading {
            busy_percent: cx.delays.busy_percent(&cx.limits),
            wait: if own.is_saturated { in_line.max(own.local) } else { in_line },
            is_slow_in_crowd: cx.crowd_time().is_some() && self.discovery.relief.has_leads_by_cost(),
            is_serving: !cx.stopping && !replicas.clone().any(|it| it.fails_to_serve(cx)),
        };
        let least = cx.crowd_time().and_then(|_| replicas.filter_map(|it| it.least_strain_percent(cx)).min());
        let cx = &mut self.cx;
        cx.delays.line = self.offers.line(cx.env.now);
        cx.delays.strain.tick(cx.env.now, reading);
        cx.redirects.tick(cx.env.limits.tick, least.map(|it| (cx.delays.strain.percent(), it)));
    }

    fn tick(&mut self) {
        self.cx.env.ticks += 1;
        self.cx.links.tick(self.cx.ticks);
        self.end_arrival(false);
        self.tick_map();
        self.tell_of_uploads();
        if self.replicas.contains_key(&ShardId::CATALOG) {
            self.cx.census.count(&self.cx.env);
        }
        for (shard, replica) in &mut self.replicas {
            replica.tick(&mut self.cx);
            self.touched.insert(*shard);
        }
        let Outbox { bundles, outputs, .. } = &mut self.cx.out;
        outputs.extend(bundles.tick(self.cx.env.now).map(|(to, response)| Output::Response(to, response)));
        self.tell_watchers();
        self.keep_within_bounds();
        self.wait_for_stragglers();
        self.share_stand_ins();
        self.pace_copies();
        self.tell_of_hold_ups();
        self.review_remains();
        self.tend_cluster();
        let announced = self.announce();
        self.call_on_seeds();
        let (basis, ways) = (self.map_basis(), (&self.discovery, &mut self.gathering));
        self.reports.send(&mut self.cx, &self.replicas, ways, basis, announced);
        self.gathering.tick(&mut self.cx);
    }

    fn tell_of_hold_ups(&mut self) {
        let (cx, replicas) = (&self.cx, &self.replicas);
        if !cx.ticks.is_multiple_of(cx.limits.election_ticks as u64) {
            return;
        }
        let held_up = replicas.iter().filter(|(_, it)| it.hold_up(cx).is_some()).map(|(shard, _)| *shard);
        match self.hold_ups.observe(cx.now, held_up) {
            Some(HoldUpReport::Lasting { shards, shard, span }) => {
                let (why, it) =
                    (replicas[&shard].hold_up(cx).unwrap_or_default(), replicas[&shard].report(cx));
                tracing::warn!(
                    %shard, shards, term = it.term, last = it.last.index, applied = it.applied, silent = ?it.missing,
                    "held up for {span:.0?}: {why}; see `embedps status`"
                );
            }
            Some(HoldUpReport::Over) => tracing::info!("no shard is held up any more"),
            None => {}
        }
    }

    pub(super) fn end_arrival(&mut self, is_vouched_for: bool) {
        if self.cx.arrival.advance(self.cx.now, is_vouched_for) {
            self.replicas.values_mut().for_each(|replica| replica.stand_if_wanted(&mut self.cx));
            self.touched.extend(self.replicas.keys());
        }
    }

    fn advance(&mut self, shard: ShardId) {
        self.permits.doubt(shard);
        let Some(replica) = self.replicas.get_mut(&shard) else { return };
        replica.advance(&mut self.cx);
        if let Some(head) = replica.take_finished_checkpoint() {
            self.checkpoints.insert(shard, head);
            // A full log is freed only once several replicas have had their turn, so the next does not wait for a tick.
            if self.cx.disk.log_full {
                self.start_checkpoints();
            }
        }
        if shard == ShardId::CATALOG {
            self.follow_catalog();
        }
        self.bury(shard);
        self.make_room(shard);
    }
}
