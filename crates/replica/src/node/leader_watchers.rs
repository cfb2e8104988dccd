//! A client that asks a follower who leads gets a second answer once that follower knows a new leader, or is one.
//!
//! So it need not keep asking while its pushes wait, which thousands could not afford. The news is a repeated response, as any
//! may be, so every release understands it. Nothing here bears on safety, and a client that hears nothing asks again in the end.

use std::collections::{BTreeMap, VecDeque};

use embedps_protocol::ShardId;

use crate::ConnectionId;

/// Beyond this, the clients that have asked longest ago are forgotten. The questions then take 6 MiB or a little more.
const MAX_QUESTIONS: usize = 1 << 18;
/// With the usual tick that is 3,000 clients a second. So two followers tell 3,000 in half a second, with most of a slow core.
pub(super) const CLIENTS_PER_TICK: usize = 75;

#[derive(Default)]
pub(super) struct LeaderWatchers {
    clients: BTreeMap<ConnectionId, Client>,
    /// By the serial number of their last question.
    order: BTreeMap<u64, ConnectionId>,
    last_serial: u64,
    questions: usize,
    /// Of each leader that was known at the last tick.
    terms: BTreeMap<ShardId, u64>,
    /// Those who asked last come first, since they are the most likely to be waiting.
    untold: VecDeque<ConnectionId>,
}

#[derive(Default)]
struct Client {
    serial: u64,
    /// Its last about each shard, in order of the shards.
    questions: Vec<Question>,
}

#[derive(Clone, Copy)]
pub(super) struct Question {
    pub(super) shard: ShardId,
    pub(super) id: u64,
    /// Of the leader that the first answer named.
    pub(super) term: Option<u64>,
}

impl LeaderWatchers {
    /// For a shard of which the node has a replica that does not lead.
    pub(super) fn remember(&mut self, connection: ConnectionId, question: Question) {
        if self.terms.get(&question.shard) != question.term.as_ref() {
            self.terms.remove(&question.shard);
        }
        self.last_serial += 1;
        let client = self.clients.entry(connection).or_default();
        self.order.remove(&std::mem::replace(&mut client.serial, self.last_serial));
        self.order.insert(self.last_serial, connection);
        match client.questions.binary_search_by_key(&question.shard, |it| it.shard) {
            Ok(at) => client.questions[at] = question,
            Err(at) => {
                client.questions.insert(at, question);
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

    pub(super) fn is_empty(&self) -> bool {
        self.questions == 0
    }

    /// Takes the terms of the leaders that the node knows. Returns the questions to answer again now, a client's together.
    pub(super) fn tick(&mut self, terms: BTreeMap<ShardId, u64>) -> Vec<(ConnectionId, Question)> {
        if terms.iter().any(|(shard, term)| self.terms.get(shard) != Some(term)) {
            self.untold = self.order.values().rev().copied().collect();
        }
        self.terms = terms;
        let (mut due, mut told) = (Vec::new(), 0);
        while told < CLIENTS_PER_TICK
            && let Some(connection) = self.untold.pop_front()
        {
            let Some(client) = self.clients.get_mut(&connection) else { continue };
            let is_due =
                |it: &mut Question| self.terms.get(&it.shard).is_some_and(|term| it.term != Some(*term));
            let before = due.len();
            due.extend(client.questions.extract_if(.., is_due).map(|question| (connection, question)));
            told += usize::from(due.len() > before);
        }
        self.questions -= due.len();
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// These shards have a leader of term 2, and the others of the first two keep that of term 1.
    fn tick(leader_watchers: &mut LeaderWatchers, elected: &[u32]) -> Vec<(u64, u64)> {
        let terms = (0..2).map(|shard| (ShardId(shard), 1 + u64::from(elected.contains(&shard))));
        leader_watchers
            .tick(terms.collect())
            .into_iter()
            .map(|(connection, it)| (connection.0, it.id))
            .collect()
    }

    fn question(shard: u32, id: u64) -> Question {
        Question { shard: ShardId(shard), id, term: Some(1) }
    }

    #[test]
    fn each_client_hears_once_of_each_lead_and_the_last_to_ask_hears_first() {
        let mut leader_watchers = LeaderWatchers::default();
        for (connection, shard, id) in [(1, 0, 10), (2, 0, 20), (3, 0, 30), (1, 1, 11), (1, 0, 12)] {
            leader_watchers.remember(ConnectionId(connection), question(shard, id));
        }
        leader_watchers.forget(ConnectionId(3));
        let told = [&[][..], &[0], &[0], &[], &[0, 1]].map(|led| tick(&mut leader_watchers, led));
        assert_eq!(told, [vec![], vec![(1, 12), (2, 20)], vec![], vec![], vec![(1, 11)]]);
        assert_eq!(leader_watchers.questions, 0);
    }

    #[test]
    fn a_crowd_is_told_at_a_bounded_pace_and_remembered_within_a_bound() {
        let mut leader_watchers = LeaderWatchers::default();
        for id in 0..2 * MAX_QUESTIONS as u64 {
            leader_watchers.remember(ConnectionId(id / 64), question(id as u32 % 64, id));
        }
        assert_eq!(leader_watchers.questions, MAX_QUESTIONS);
        assert_eq!(tick(&mut leader_watchers, &[0, 1]).len(), 2 * CLIENTS_PER_TICK);
    }
}
