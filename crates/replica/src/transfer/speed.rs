//! How fast a node's checkpoints go while nothing holds them back.
//!
//! Only the time counts in which one is at work, and not that in which all wait for their credit. The mean is over about one
//! round of all shards, so a long sync does not upset it, and a disk that hangs brings it towards zero.

use std::collections::BTreeSet;

use embedps_protocol::{ShardId, Time};

/// Where a round takes only a few ticks, the mean is over at least so many with progress.
const MIN_TICKS: f64 = 16.0;

#[derive(Default)]
pub(crate) struct CheckpointSpeed {
    working: BTreeSet<ShardId>,
    counted_until: Time,
    /// Since the last tick.
    new_bytes: u64,
    bytes: f64,
    seconds: f64,
}

impl CheckpointSpeed {
    pub(crate) fn note_work(&mut self, now: Time, shard: ShardId, is_working: bool) {
        self.count_time(now);
        if is_working {
            self.working.insert(shard);
        } else {
            self.working.remove(&shard);
        }
    }

    pub(crate) fn count(&mut self, bytes: u64) {
        self.new_bytes += bytes;
    }

    /// Returns the bytes a second, once there is a measure. One that has ended counts until now, since the next begins at a tick.
    pub(crate) fn tick(
        &mut self,
        now: Time,
        round_bytes: u64,
        is_checkpointing: impl Fn(&ShardId) -> bool,
    ) -> Option<f64> {
        self.count_time(now);
        self.working.retain(is_checkpointing);
        let new_bytes = std::mem::take(&mut self.new_bytes) as f64;
        let kept = 1.0 - (new_bytes / round_bytes.max(1) as f64).min(1.0 / MIN_TICKS);
        (self.bytes, self.seconds) = ((self.bytes + new_bytes) * kept, self.seconds * kept);
        (self.bytes > 0.0 && self.seconds > 0.0).then(|| self.bytes / self.seconds)
    }

    fn count_time(&mut self, now: Time) {
        if !self.working.is_empty() {
            self.seconds += (now - self.counted_until).as_secs_f64();
        }
        self.counted_until = now;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_wait_for_credit_does_not_count_and_a_wait_for_the_disk_does() {
        let (mut speed, shard) = (CheckpointSpeed::default(), ShardId(0));
        let at = |seconds| Time::default() + Duration::from_secs(seconds);
        speed.note_work(at(1), shard, true);
        speed.count(100);
        speed.note_work(at(2), shard, false);
        assert_eq!(speed.tick(at(10), u64::MAX, |_| true), Some(100.0));
        speed.note_work(at(10), shard, true);
        assert_eq!(speed.tick(at(19), u64::MAX, |_| true), Some(10.0));
    }
}
