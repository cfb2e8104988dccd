//! Remembers which shards have lost acknowledged pushes, until the program asks.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use embedps_protocol::ShardId;

/// The shards that have lost pushes which they had acknowledged to a client. An operator has accepted that with
/// `embedps recover`, and the client goes on. Clones share the list.
#[derive(Clone, Default)]
pub struct Losses(Arc<Mutex<BTreeSet<ShardId>>>);

impl Losses {
    /// Those since the last call.
    pub fn take(&self) -> BTreeSet<ShardId> {
        std::mem::take(&mut self.0.lock().expect("nothing panics under this lock"))
    }

    pub(super) fn add(&self, shard: ShardId) {
        tracing::warn!(%shard, "the shard has lost pushes that it had acknowledged to this client");
        self.0.lock().expect("nothing panics under this lock").insert(shard);
    }
}
