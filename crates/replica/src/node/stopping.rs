//! A graceful stop: first the handovers, and then in memory mode the saving.

use std::time::Duration;

use embedps_protocol::Time;

use super::Node;

/// How long a stopping node may take to hand its leaderships over.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(3);

impl Node {
    /// From now on the node declines requests, and hands over the groups that it leads. In memory mode it then
    /// writes its replicas to the disk.
    pub fn begin_stop(&mut self, now: Time) {
        self.set_time(now);
        if !std::mem::replace(&mut self.cx.env.stopping, true) {
            self.hand_over_by = Some(now + HANDOVER_PATIENCE);
        }
        self.next_tick = now;
    }

    /// Whether the process may end: that loses nothing, and costs no group its leader as far as that can be helped.
    pub fn is_stopped(&self) -> bool {
        self.cx.saving && self.unsaved_replicas() == 0
    }

    /// Those that the end of the process would lose.
    pub fn unsaved_replicas(&self) -> usize {
        self.replicas.values().filter(|replica| !replica.is_saved(&self.cx)).count()
    }

    /// Returns whether the handovers have just ended, so that the saving begins.
    pub(super) fn end_handovers(&mut self) -> bool {
        let (cx, mut replicas) = (&mut self.cx, self.replicas.values());
        let is_over = |by: &mut Time| cx.now >= *by || !replicas.any(|replica| replica.is_needed(cx));
        if self.hand_over_by.take_if(is_over).is_none() {
            return false;
        }
        cx.env.saving = true;
        self.touched.extend(self.replicas.iter().filter(|(_, it)| !it.is_durable()).map(|(shard, _)| *shard));
        true
    }
}
