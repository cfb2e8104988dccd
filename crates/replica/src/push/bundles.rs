//! Acknowledges together the pushes that a client has sent together through this node, and likewise opens its sessions.
//!
//! Their leaders answer at different times, and the client's push is saved only with the last. Each earlier answer would
//! cost both machines a packet, and TCP's acknowledgement another. On a large cluster that was a third of a worker's.
//!
//! A node that a crowd saturates does the same for the parts that it has granted together, and waits longer for the last.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{Answer, Response, Time};

use crate::ConnectionId;

/// The most pushes in one bundle. Further pushes begin another.
const MAX_PUSHES: usize = 64;
/// A saturated node holds answers this many times as long, since that is how much longer it takes from the grants to the last
/// answer.
const SATURATED_FACTOR: u32 = 15;

pub(crate) struct Bundles {
    /// Pushes that arrive within this time of the first were sent with it.
    span: Duration,
    /// No answer is held once the first push is this old.
    patience: Duration,
    /// Each client's newest bundle. The answers to its earlier pushes are not held.
    open: BTreeMap<ConnectionId, Bundle>,
}

struct Bundle {
    began: Time,
    ends: Time,
    unanswered: Vec<u64>,
    held: Vec<Response>,
}

impl Bundles {
    pub(crate) fn new(span: Duration, patience: Duration) -> Self {
        Self { span, patience, open: BTreeMap::new() }
    }

    /// Takes in the ID of a push. Returns the answers that are held no longer.
    pub(crate) fn add(&mut self, now: Time, client: ConnectionId, id: u64) -> Vec<Response> {
        self.add_for(now, (client, id), self.patience)
    }

    /// As [`Self::add`], for a push that a saturated node has just granted. It will have its offer's ID.
    pub(crate) fn add_granted(&mut self, now: Time, client: ConnectionId, id: u64) -> Vec<Response> {
        self.add_for(now, (client, id), self.patience * SATURATED_FACTOR)
    }

    fn add_for(&mut self, now: Time, (client, id): (ConnectionId, u64), patience: Duration) -> Vec<Response> {
        let new = || Bundle { began: now, ends: now + patience, unanswered: Vec::new(), held: Vec::new() };
        let bundle = self.open.entry(client).or_insert_with(new);
        let belongs =
            now - bundle.began <= self.span && bundle.held.is_empty() && bundle.unanswered.len() < MAX_PUSHES;
        let released = if belongs { Vec::new() } else { std::mem::replace(bundle, new()).held };
        bundle.unanswered.push(id);
        released
    }

    /// Takes in any response, and passes on those that are to be sent now. A decline or a refusal is never held.
    pub(crate) fn answer(
        &mut self,
        client: ConnectionId,
        response: Response,
        mut send: impl FnMut(Response),
    ) {
        let Some(bundle) = self.open.get_mut(&client) else { return send(response) };
        let Some(at) = bundle.unanswered.iter().position(|id| *id == response.id) else {
            return send(response);
        };
        bundle.unanswered.swap_remove(at);
        let is_over = bundle.unanswered.is_empty()
            || !matches!(response.result, Ok(Answer::Saved { .. } | Answer::Session(_)));
        bundle.held.push(response);
        if is_over {
            self.open.remove(&client).into_iter().flat_map(|bundle| bundle.held).for_each(send);
        }
    }

    /// Ends the bundles that a relay or a leader has kept waiting, and returns what they held.
    pub(crate) fn tick(&mut self, now: Time) -> impl Iterator<Item = (ConnectionId, Response)> {
        let overdue = self.open.extract_if(.., move |_, bundle| now >= bundle.ends);
        overdue.flat_map(|(client, bundle)| bundle.held.into_iter().map(move |response| (client, response)))
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::Decline;

    use super::*;

    const CLIENT: ConnectionId = ConnectionId(1);

    fn at(ms: u64) -> Time {
        Time::default() + Duration::from_millis(ms)
    }

    fn three_pushes() -> Bundles {
        let mut bundles = Bundles::new(Duration::from_millis(10), Duration::from_millis(100));
        (1..=3).for_each(|id| assert!(bundles.add(at(id), CLIENT, id).is_empty()));
        bundles
    }

    fn answer(bundles: &mut Bundles, response: Response) -> Vec<u64> {
        let mut sent = Vec::new();
        bundles.answer(CLIENT, response, |response| sent.push(response.id));
        sent
    }

    fn saved(id: u64) -> Response {
        Response::bare(id, Ok(Answer::Saved { claim: Default::default(), credit_bytes: 0 }))
    }

    #[test]
    fn acknowledgements_wait_for_the_last_and_for_nothing_else() {
        let mut bundles = three_pushes();
        let sent = [2, 9, 1, 3, 3].map(|id| answer(&mut bundles, saved(id)));
        assert_eq!(sent, [vec![], vec![9], vec![], vec![2, 1, 3], vec![3]]);
    }

    #[test]
    fn a_decline_a_later_push_and_time_each_release_what_is_held() {
        let holding = || {
            let mut bundles = three_pushes();
            assert!(answer(&mut bundles, saved(1)).is_empty());
            bundles
        };
        assert_eq!(answer(&mut holding(), Response::bare(2, Err(Decline::Busy))), [1, 2]);

        let mut bundles = holding();
        assert_eq!(bundles.add(at(50), CLIENT, 4), [saved(1)]);
        assert_eq!(answer(&mut bundles, saved(2)), [2]);

        let mut bundles = holding();
        assert_eq!(bundles.tick(at(100)).count(), 0);
        assert_eq!(Vec::from_iter(bundles.tick(at(101))), [(CLIENT, saved(1))]);
        assert_eq!(answer(&mut bundles, saved(2)), [2]);
    }
}
