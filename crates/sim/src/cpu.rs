//! A machine's one core: every packet in or out keeps it busy for a moment, and inputs wait meanwhile.
//!
//! As in the real driver, small notes and the news from disk and rows go first, and a batch of the rest is short. So
//! a slowed node still sends punctual heartbeats, while requests and entries queue up.

use std::collections::VecDeque;
use std::time::Duration;

use embedps_protocol::peer::{Body, Lane, Note};
use embedps_replica::{CpuTimes, Output};

use crate::dice::{ms, us};
use crate::machine::Input;

/// What a packet costs a slowed core before the slowing, in weather where packets are free.
const LEAST_SLOWED_COST: Duration = us(50);
/// What a batch spends on requests and entries. They wait in two queues, which get half each.
const BATCH_TIME: Duration = ms(1);

pub(crate) struct Cpu {
    /// How many times as long as usual everything takes.
    pub(crate) slowdown: u32,
    /// What each entry that it sends to a follower costs, beside its packet.
    pub(crate) entry_cost: Duration,
    busy_until: Duration,
    /// A slowed core is one that others take the rest of.
    times: CpuTimes,
}

impl Default for Cpu {
    fn default() -> Self {
        Self {
            slowdown: 1,
            entry_cost: Duration::ZERO,
            busy_until: Duration::ZERO,
            times: CpuTimes::default(),
        }
    }
}

impl Cpu {
    pub(crate) fn busy_until(&self) -> Duration {
        self.busy_until
    }

    pub(crate) fn set_cores_busy(&mut self, percent: u8) {
        self.times.cores.busy_percent = percent;
    }

    pub(crate) fn times(&self) -> CpuTimes {
        self.times
    }

    /// Takes the inputs of one batch, and pays for their packets.
    pub(crate) fn take_batch(
        &mut self,
        now: Duration,
        packet_cost: Duration,
        inbox: &mut VecDeque<Input>,
    ) -> VecDeque<Input> {
        let (cost, mut batch) = (self.cost(packet_cost), VecDeque::new());
        let (mut requests_time, mut entries_time) = (Duration::ZERO, Duration::ZERO);
        self.busy_until = now;
        for input in std::mem::take(inbox) {
            let queue_time = match &input {
                Input::Request(..) => Some(&mut requests_time),
                Input::Frame(frame) if frame.notes.iter().any(|note| note.lane() != Lane::Control) => {
                    Some(&mut entries_time)
                }
                _ => None,
            };
            if let Some(time) = queue_time {
                if *time >= BATCH_TIME / 2 {
                    inbox.push_back(input);
                    continue;
                }
                *time += cost;
            }
            self.spend(cost * u32::from(matches!(input, Input::Request(..) | Input::Frame(_))));
            batch.push_back(input);
        }
        batch
    }

    pub(crate) fn pay_for(&mut self, packet_cost: Duration, outputs: &[Output]) {
        let packets = outputs.iter().filter(|it| matches!(it, Output::Frame(..) | Output::Response(..)));
        self.spend(self.cost(packet_cost) * packets.count() as u32);
        self.spend(self.entry_cost * outputs.iter().map(entries_in).sum::<usize>() as u32);
    }

    fn spend(&mut self, time: Duration) {
        self.busy_until += time;
        self.times.busy += time;
        self.times.used += time / self.slowdown;
    }

    fn cost(&self, packet_cost: Duration) -> Duration {
        if self.slowdown > 1 { packet_cost.max(LEAST_SLOWED_COST) * self.slowdown } else { packet_cost }
    }
}

fn entries_in(output: &Output) -> usize {
    let Output::Frame(.., frame) = output else { return 0 };
    let entries = |note: &Note| match note {
        Note::Replica { body: Body::Raft(message), .. } => message.entries.len(),
        _ => 0,
    };
    frame.notes.iter().map(entries).sum()
}
