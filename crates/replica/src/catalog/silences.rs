//! For how long each node was silent before the catalog's present leader began to listen.
//!
//! A leader that counted from zero would give nobody up while the lead changes once in each grace period. So it tells the
//! catalog's other members what it has counted, and they tell the next. That is in no log: it bears on time alone.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::Address;

#[derive(Default)]
pub(crate) struct EarlierSilences(BTreeMap<Address, Duration>);

impl EarlierSilences {
    /// Somebody was told that the node has been `silent` so long. That may be this leader's own count coming back, so
    /// the time for which it has `listened` is taken off.
    pub(crate) fn hear_of(&mut self, node: Address, silent: Duration, listened: Duration) {
        let earlier = self.0.entry(node).or_default();
        *earlier = silent.saturating_sub(listened).max(*earlier);
    }

    pub(crate) fn forget(&mut self, node: &Address) {
        self.0.remove(node);
    }

    pub(crate) fn has(&self, node: &Address) -> bool {
        self.0.contains_key(node)
    }

    pub(crate) fn of(&self, node: &Address) -> Duration {
        self.0.get(node).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_count_that_comes_back_is_not_added_again() {
        let (mut earlier, node, s) = (EarlierSilences::default(), Address::from("a:1"), Duration::from_secs);
        earlier.hear_of(node.clone(), s(30), s(1));
        earlier.hear_of(node.clone(), s(29 + 10), s(11));
        assert_eq!(earlier.of(&node), s(29));
    }
}
