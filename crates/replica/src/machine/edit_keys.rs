//! The keys of the latest [changes](embedps_protocol::KeyedEdit) that the catalog has made to tables. Level 2 has only those of swaps.
//!
//! A change whose request or answer is lost can leave the same map as another client's. So its client sends it again, and is
//! told whether it was made. Where the key may have been forgotten, the client is told that instead.

use std::collections::VecDeque;

use embedps_protocol::{Answer, ClusterMap, Refusal};
use serde::{Deserialize, Serialize};

const MAX_KEYS: usize = 256;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Made {
    key: u64,
    /// Of the first map that had it.
    version: u64,
}

/// The oldest first. `embedps recover` begins a catalog without any.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct EditKeys(VecDeque<Made>);

impl EditKeys {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The change with this key has taken effect in this version of the map.
    pub(super) fn note(&mut self, key: u64, version: u64) {
        if self.0.len() >= MAX_KEYS {
            self.0.pop_front();
        }
        self.0.push_back(Made { key, version });
    }

    /// The answer to an outdated change that has been made before, or may have been. It was first sent after version `since` of the map.
    pub(super) fn recall(&self, key: u64, since: u64, map: &ClusterMap) -> Option<Answer> {
        if self.0.iter().any(|made| made.key == key) {
            return Some(Answer::Edited { is_applied: true });
        }
        let may_be_forgotten = since < map.catalog.members.history.first_index
            || (self.0.len() >= MAX_KEYS && since < self.0[0].version);
        let why = "the catalog no longer knows whether it has made this change, because of `embedps recover` or many later changes; \
                   look at the tables, and call again only to make it anew";
        may_be_forgotten.then(|| Answer::Refused(Refusal::Invalid(why.into())))
    }
}
