//! Spaces out read tokens' huge pulls while the node takes pushes.
//!
//! A pull is one job, and a shard's jobs keep their order. So if such pulls followed each other closely, every step of a
//! worker would wait for some. Each is counted by its size before the node sees it, so one that is first held for entries
//! counts too. One that takes longer, as on a slow machine or for rows that must be drawn, counts for what it took.
//! A node that only serves has all of its time for them.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use embedps_protocol::{Op, Time};
use embedps_table::{TableSet, batch};
use tokio::sync::OwnedMutexGuard;

/// About what the rows take for an ID, and for a weight on any wire.
const ID_NS: u64 = 50;
const WEIGHT_NS: u64 = 4;
/// Longer pulls come in one at a time for each thread, however few their IDs are.
const LARGE: Duration = Duration::from_millis(1);
/// A shorter pull holds up a step no more than the wait for a turn does.
const HUGE: Duration = Duration::from_millis(5);
/// No pull counts for more by its size, since it may be one that is refused as too large.
const LONGEST: Duration = Duration::from_millis(250);
/// Nor for more than this by the clock, since the process may have been paused.
const LONGEST_TAKEN: Duration = Duration::from_secs(1);
/// Huge pulls get one part in so many of the time.
const PARTS: u32 = 4;
/// For so long after a push, a further one is expected.
const TRAINING: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct HugePulls {
    /// Gives the turns in order of asking.
    line: Arc<tokio::sync::Mutex<()>>,
    spacing: Mutex<Spacing>,
}

#[derive(Default)]
struct Spacing {
    trained_until: Time,
    next_at: Time,
}

/// A huge pull keeps this until the rows are through with it.
pub(crate) struct HugePullPermit {
    pulls: Arc<HugePulls>,
    began: Time,
    _first: OwnedMutexGuard<()>,
}

impl Drop for HugePullPermit {
    fn drop(&mut self) {
        self.pulls.spacing().end_turn(self.began, embedps_net::now());
    }
}

/// What it counts for, if it is a large or a huge pull.
pub(crate) fn large_time(op: &Op, tables: &TableSet) -> Option<Duration> {
    let Op::Pull { keys, .. } = op else { return None };
    let section_ns = |section: batch::Section| {
        let dim = tables.get(section.table).map_or(0, |table| table.spec.dim);
        section.ids.len() as u64 * (ID_NS + u64::from(dim) * WEIGHT_NS)
    };
    let time = Duration::from_nanos(batch::sections(keys).map_while(Result::ok).map(section_ns).sum());
    (time > LARGE).then_some(time.min(LONGEST))
}

impl HugePulls {
    pub(crate) fn note_push(&self, now: Time) {
        self.spacing().trained_until = now + TRAINING;
    }

    pub(crate) fn is_trained(&self, now: Time) -> bool {
        now < self.spacing().trained_until
    }

    /// Only a huge pull waits, and it needs a turn only while the node takes pushes.
    pub(crate) async fn let_in(self: &Arc<Self>, time: Duration) -> Option<HugePullPermit> {
        if time <= HUGE {
            return None;
        }
        let _first = self.line.clone().lock_owned().await;
        loop {
            let began = embedps_net::now();
            let Err(wait) = self.spacing().let_in(began, time) else {
                return self.is_trained(began).then(|| HugePullPermit { pulls: self.clone(), began, _first });
            };
            tokio::time::sleep(wait).await;
        }
    }

    fn spacing(&self) -> std::sync::MutexGuard<'_, Spacing> {
        self.spacing.lock().expect("a panic aborts the process")
    }
}

impl Spacing {
    /// Fails with how long the pull must wait.
    fn let_in(&mut self, now: Time, time: Duration) -> Result<(), Duration> {
        let due = self.next_at.min(self.trained_until);
        if now < due {
            return Err(due - now);
        }
        self.next_at = now + time * PARTS;
        Ok(())
    }

    fn end_turn(&mut self, began: Time, now: Time) {
        let taken = (now - began).min(LONGEST_TAKEN);
        self.next_at = self.next_at.max(now + taken * (PARTS - 1));
        // A worker that waited behind the pull could not push.
        self.trained_until = (self.trained_until + (now - began)).min(now + TRAINING);
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::ShardId;
    use embedps_table::{Init, Optimizer, Table, TableId, TableSpec};

    use super::*;

    fn time_of(ids: u32, dim: u32) -> Option<Duration> {
        let spec = TableSpec::new(dim, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        let tables = TableSet { version: 1, tables: vec![Table::new(TableId(1), "t".into(), spec)] };
        let keys = [&batch::header(TableId(1), 0, ids)[..], &vec![0; 8 * ids as usize]].concat().into();
        large_time(
            &Op::Pull { shard: ShardId(0), claims: [].into(), tables_version: 1, hedge: false, keys },
            &tables,
        )
    }

    #[test]
    fn a_pull_is_huge_by_its_ids_or_by_its_rows() {
        let sizes = [(7500, 4), (10_000, 64), (1_000_000, 4), (4000, 1024), (1_000_000, 1024)];
        let counted_ms = sizes.map(|(ids, dim)| time_of(ids, dim).map(|time| time.as_millis()));
        assert_eq!(counted_ms, [None, Some(3), Some(66), Some(16), Some(250)]);
    }

    #[test]
    fn a_pull_that_takes_longer_than_its_size_says_is_followed_by_a_longer_rest() {
        let (ms, start) = (Duration::from_millis, Time::default());
        let rest_after = |taken| {
            let mut spacing = Spacing { trained_until: start + TRAINING, next_at: start };
            spacing.let_in(start, ms(66)).unwrap();
            spacing.end_turn(start, start + ms(taken));
            spacing.let_in(start + ms(taken), ms(66)).unwrap_err().as_millis()
        };
        assert_eq!([0, 66, 300, 60_000].map(rest_after), [264, 198, 900, 2000]);
    }

    /// Eight readers ask at every millisecond. A worker takes a step every 15 ms, in the first 10 s.
    #[test]
    fn a_flood_of_huge_pulls_leaves_most_steps_alone_and_is_free_without_them() {
        let (pulls, time) = (HugePulls::default(), time_of(1_000_000, 4).unwrap());
        let (mut busy_until, mut steps, mut held_up, mut served) = (Time::default(), 0, 0, 0);
        for ms in 0..12_100 {
            let now = Time::default() + Duration::from_millis(ms);
            if ms < 10_000 && ms % 15 == 0 {
                pulls.note_push(now);
                (steps, held_up) = (steps + 1, held_up + u32::from(now < busy_until));
            }
            served = (0..8).filter(|_| pulls.spacing().let_in(now, time).is_ok()).count() as u32;
            busy_until = busy_until.max(now) + time * served;
        }
        assert!((1..steps / 3).contains(&held_up), "{held_up} of {steps} steps wait for a reader");
        assert_eq!(served, 8, "readers wait though nobody pushes");
    }
}
