//! A client that asks a follower who leads gets a second answer if that follower comes to lead.
//!
//! So it need not keep asking while its pushes wait, which thousands could not afford. The news is a repeated response, as any
//! may be, so every release understands it. Nothing here bears on safety, and a client that hears nothing asks again in the end.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use embedps_protocol::ShardId;

use crate::ConnectionId;

/// Beyond this, the clients that have asked longest ago are forgotten. The questions then take 4 MiB or a little more.
const MAX_QUESTIONS: usize = 1 << 18;
/// With the usual tick that is 2,000 clients a second, which leaves a slow core time for their pushes.
const CLIENTS_PER_TICK: usize = 50;

#[derive(Default)]
pub(super) struct Enquirers {
    clients: BTreeMap<ConnectionId, Client>,
    /// By the serial number of their last question.
    order: BTreeMap<u64, ConnectionId>,
    last_serial: u64,
    questions: usize,
    led: BTreeSet<ShardId>,
    /// Those who asked last come first, since they are the most likely to be waiting.
    untold: VecDeque<ConnectionId>,
}

#[derive(Default)]
struct Client {
    serial: u64,
    /// The ID of its last question about each shard, in order of the shards.
    questions: Vec<(ShardId, u64)>,
}

impl Enquirers {
    /// For a shard of which the node has a replica that does not lead.
    pub(super) fn remember(&mut self, connection: ConnectionId, shard: ShardId, id: u64) {
        self.led.remove(&shard);
        self.last_serial += 1;
        let client = self.clients.entry(connection).or_default();
        self.order.remove(&std::mem::replace(&mut client.serial, self.last_serial));
        self.order.insert(self.last_serial, connection);
        match client.questions.binary_search_by_key(&shard, |(shard, _)| *shard) {
            Ok(at) => client.questions[at].1 = id,
            Err(at) => {
                client.questions.insert(at, (shard, id));
                self.questions += 1;
            }
        }
        while self.questions > MAX_QUESTIONS
            && let Some((_, oldest)) = self.order.pop_first()
        {
            self.forget(oldest);
        }
    }

    pub(super) fn forget(&mut self, connection: ConnectionId) {
        if let Some(client) = self.clients.remove(&connection) {
            self.order.remove(&client.serial);
            self.questions -= client.questions.len();
        }
    }

    /// Takes the shards that the node leads. Returns the questions to answer again now, a client's together.
    pub(super) fn tick(&mut self, led: BTreeSet<ShardId>) -> Vec<(ConnectionId, ShardId, u64)> {
        if !led.is_subset(&self.led) {
            self.untold = self.order.values().rev().copied().collect();
        }
        self.led = led;
        let (mut due, mut told) = (Vec::new(), 0);
        while told < CLIENTS_PER_TICK
            && let Some(connection) = self.untold.pop_front()
        {
            let Some(client) = self.clients.get_mut(&connection) else { continue };
            let (before, is_led) = (due.len(), |(shard, _): &mut (ShardId, u64)| self.led.contains(shard));
            due.extend(client.questions.extract_if(.., is_led).map(|(shard, id)| (connection, shard, id)));
            told += usize::from(due.len() > before);
        }
        self.questions -= due.len();
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tick(enquirers: &mut Enquirers, led: &[u32]) -> Vec<(u64, u64)> {
        let due = enquirers.tick(led.iter().copied().map(ShardId).collect());
        due.into_iter().map(|(connection, _, id)| (connection.0, id)).collect()
    }

    #[test]
    fn each_client_hears_once_of_each_lead_and_the_last_to_ask_hears_first() {
        let mut enquirers = Enquirers::default();
        for (connection, shard, id) in [(1, 0, 10), (2, 0, 20), (3, 0, 30), (1, 1, 11), (1, 0, 12)] {
            enquirers.remember(ConnectionId(connection), ShardId(shard), id);
        }
        enquirers.forget(ConnectionId(3));
        let told = [&[][..], &[0], &[0], &[], &[0, 1]].map(|led| tick(&mut enquirers, led));
        assert_eq!(told, [vec![], vec![(1, 12), (2, 20)], vec![], vec![], vec![(1, 11)]]);
        assert_eq!(enquirers.questions, 0);
    }

    #[test]
    fn a_crowd_is_told_at_a_bounded_pace_and_remembered_within_a_bound() {
        let mut enquirers = Enquirers::default();
        for question in 0..2 * MAX_QUESTIONS as u64 {
            enquirers.remember(ConnectionId(question / 64), ShardId(question as u32 % 64), question);
        }
        assert_eq!(enquirers.questions, MAX_QUESTIONS);
        assert_eq!(tick(&mut enquirers, &[0, 1]).len(), 2 * CLIENTS_PER_TICK);
    }
}
