//! A client that waits for one node leaves a question with another, which answers once that node has gone silent.
//!
//! Thousands that wait in a line cannot afford to probe its node, but its peers hear from it several times a second anyway, however
//! busy it is. A question is answered once, so a node that comes and goes costs no more than its clients ask.
//!
//! Nothing here bears on safety. A client probes the node before it believes the answer.

use std::collections::BTreeMap;

use embedps_protocol::Address;

use crate::ConnectionId;

/// The questions then take 6 MiB or a little more. A client that is not remembered waits as long as its node has told it to.
const MAX_QUESTIONS: usize = 1 << 18;

#[derive(Default)]
pub(super) struct SilenceWatchers {
    nodes: BTreeMap<Address, Watched>,
}

#[derive(Default)]
struct Watched {
    /// The ID of each client's last question.
    questions: BTreeMap<ConnectionId, u64>,
    /// Ticks are counted, and not time, so that a node that was paused itself first reads what has arrived.
    missed_ticks: usize,
}

impl SilenceWatchers {
    pub(super) fn remember(&mut self, node: Address, connection: ConnectionId, id: u64) {
        if self.nodes.values().map(|it| it.questions.len()).sum::<usize>() < MAX_QUESTIONS {
            self.nodes.entry(node).or_default().questions.insert(connection, id);
        }
    }

    pub(super) fn forget(&mut self, connection: ConnectionId) {
        self.nodes.values_mut().for_each(|it| _ = it.questions.remove(&connection));
    }

    /// Returns at most so many questions, about the nodes that have been missed for `patience_ticks` in a row.
    pub(super) fn tick(
        &mut self,
        is_missed: impl Fn(&Address) -> bool,
        patience_ticks: usize,
        most: usize,
    ) -> Vec<(Address, ConnectionId, u64)> {
        let mut due = Vec::new();
        self.nodes.retain(|node, watched| {
            watched.missed_ticks = if is_missed(node) { watched.missed_ticks + 1 } else { 0 };
            while watched.missed_ticks >= patience_ticks
                && due.len() < most
                && let Some((connection, id)) = watched.questions.pop_first()
            {
                due.push((node.clone(), connection, id));
            }
            watched.missed_ticks > 0 || !watched.questions.is_empty()
        });
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_client_hears_once_of_a_silence_that_lasts_and_at_a_bounded_pace() {
        let mut watchers = SilenceWatchers::default();
        (0..4).for_each(|client| watchers.remember("a".into(), ConnectionId(client), client));
        watchers.remember("b".into(), ConnectionId(0), 9);
        watchers.forget(ConnectionId(3));
        let told = [true, false, true, true, true, true].map(|is_silent| {
            let due = watchers.tick(|node| is_silent && node.as_str() == "a", 2, 2);
            Vec::from_iter(due.into_iter().map(|(.., id)| id))
        });
        assert_eq!(told, [vec![], vec![], vec![], vec![0, 1], vec![2], vec![]]);
    }
}
