//! The keys of the latest swaps that the catalog has made.
//!
//! A swap whose request or answer is lost leaves the same map as another client's swap of the same names. So its client
//! sends it again, and is told whether it was made. Where the key may have been forgotten, the client is told that instead.

use std::collections::VecDeque;

use embedps_protocol::{Answer, Change, ClusterMap, Refusal};
use embedps_table::TableEdit;
use serde::{Deserialize, Serialize};

const MAX_SWAPS: usize = 256;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Swap {
    key: u64,
    /// Of the first map that had it.
    version: u64,
}

/// The oldest first. `embedps recover` begins a catalog without any.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Swaps(VecDeque<Swap>);

impl Swaps {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The change has taken effect in this version of the map.
    pub(super) fn note(&mut self, change: &Change, version: u64) {
        if let Change::EditTable { edit: TableEdit::KeyedSwap { key, .. }, .. } = *change {
            if self.0.len() >= MAX_SWAPS {
                self.0.pop_front();
            }
            self.0.push_back(Swap { key, version });
        }
    }

    /// The answer to a swap that has been made before, or may have been.
    pub(super) fn recall(&self, change: &Change, map: &ClusterMap) -> Option<Answer> {
        let Change::EditTable { id, version, edit: TableEdit::KeyedSwap { key, since, .. } } = *change else {
            return None;
        };
        if map.tables.get(id).is_some_and(|table| table.version == version) {
            return None;
        }
        if self.0.iter().any(|swap| swap.key == key) {
            return Some(Answer::Edited { is_applied: true });
        }
        let may_be_forgotten = since < map.catalog.members.history.first_index
            || (self.0.len() >= MAX_SWAPS && since < self.0[0].version);
        let why = "the catalog no longer knows whether it has made this swap, because of `embedps recover` or many later swaps; \
                   see which table has which name, and call again only to swap them anew";
        may_be_forgotten.then(|| Answer::Refused(Refusal::Invalid(why.into())))
    }
}
