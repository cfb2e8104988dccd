//! Finds the IDs that are in the most pulls, within a fixed budget of time and memory.
//!
//! A pull names each ID once, so even the hottest is a tiny share of all IDs that arrive, and a sample of
//! single IDs would not find it. Instead a *survey* follows one shard for some whole pulls, and counts exactly
//! how many of them name each of the first IDs that it met. The shards take turns.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use embedps_protocol::{HotId, ShardId, Time};
use embedps_table::{TableId, batch};

/// The pause that each counted ID buys. So a node counts at most 20,000 a second, whatever its load.
const PAUSE_PER_ID: Duration = Duration::from_micros(50);
/// Of a longer pull only the start is read, which is where the hot IDs are.
const MAX_IDS_OF_PULL: usize = 2048;
const MAX_CANDIDATES: usize = 4096;
/// A survey ends when it has counted this much, or has lasted this long.
const SURVEY_IDS: usize = 16 * MAX_IDS_OF_PULL;
const SURVEY_TIME: Duration = Duration::from_secs(2);
/// An ID that is in fewer of a survey's pulls may be there by chance.
const MIN_SIGHTINGS: u32 = 4;
const MAX_REPORTED: usize = 10;
const KEPT_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct HotIds {
    survey: Option<Survey>,
    paused_until: Time,
    /// The result of each shard's last survey, and when it ended.
    results: BTreeMap<ShardId, (Time, Vec<HotId>)>,
}

struct Survey {
    shard: ShardId,
    /// Of the other shards that were pulled meanwhile, the next by number, in a circle.
    successor: Option<ShardId>,
    began: Time,
    pulls: u32,
    ids: usize,
    /// How many pulls named each, and the sum of its places in them.
    candidates: HashMap<(TableId, u64), (u32, f32)>,
}

impl HotIds {
    /// `keys` are those of a pull, and name `rows` IDs.
    pub(super) fn offer(&mut self, now: Time, shard: ShardId, keys: &[u8], rows: usize) {
        let survey = self.survey.get_or_insert_with(|| Survey::new(shard, now));
        if shard != survey.shard {
            let candidates = survey.successor.into_iter().chain([shard]);
            survey.successor = candidates.min_by_key(|other| other.0.wrapping_sub(survey.shard.0));
            return;
        }
        if now < self.paused_until {
            return;
        }
        let ids_before = survey.ids;
        for section in batch::sections(keys).flatten() {
            // Each table gets its share of what is read.
            let count = section.ids.len() * MAX_IDS_OF_PULL.min(rows) / rows.max(1);
            for (place, id) in section.ids[..count].iter().enumerate() {
                // Being the first of two says less than being the first of a thousand.
                let place = (place + 1) as f32 / (section.ids.len() + 1) as f32;
                survey.count((section.table, u64::from_le_bytes(*id)), place);
            }
        }
        survey.pulls += 1;
        self.paused_until = now + PAUSE_PER_ID * (survey.ids - ids_before).max(16) as u32;
    }

    pub(super) fn tick(&mut self, now: Time) {
        if let Some(survey) =
            self.survey.take_if(|survey| survey.ids >= SURVEY_IDS || now - survey.began >= SURVEY_TIME)
        {
            self.results.insert(survey.shard, (now, survey.result()));
            self.survey = survey.successor.map(|shard| Survey::new(shard, now));
        }
        self.results.retain(|_, (ended, _)| now - *ended < KEPT_FOR);
    }

    pub(super) fn hottest(&self) -> Vec<HotId> {
        hottest(self.results.values().flat_map(|(_, ids)| ids).copied())
    }
}

impl Survey {
    fn new(shard: ShardId, now: Time) -> Self {
        Self { shard, successor: None, began: now, pulls: 0, ids: 0, candidates: HashMap::new() }
    }

    fn count(&mut self, key: (TableId, u64), place: f32) {
        self.ids += 1;
        if let Some((sightings, places)) = self.candidates.get_mut(&key) {
            (*sightings, *places) = (*sightings + 1, *places + place);
        } else if self.candidates.len() < MAX_CANDIDATES {
            self.candidates.insert(key, (1, place));
        }
    }

    fn result(&self) -> Vec<HotId> {
        let repeated = self.candidates.iter().filter(|(_, (sightings, _))| *sightings >= MIN_SIGHTINGS);
        hottest(repeated.map(|(&(table, id), &(sightings, places))| {
            let share = (sightings as f32 / self.pulls as f32).min(1.0);
            HotId { shard: self.shard, table, id, share, place: places / sightings as f32 }
        }))
    }
}

fn hottest(ids: impl Iterator<Item = HotId>) -> Vec<HotId> {
    let mut ids: Vec<_> = ids.collect();
    ids.sort_unstable_by(HotId::by_heat);
    ids.truncate(MAX_REPORTED);
    ids.shrink_to_fit();
    ids
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_that_recur_are_found_among_thousands_that_do_not_and_then_forgotten() {
        let (mut hot, mut now) = (HotIds::default(), Time::default());
        for pull in 0..200u64 {
            let mut ids: Vec<u64> = (0..1000).map(|nth| (pull + 1) * 1000 + nth).collect();
            (ids[900], ids[20]) = (7, 8);
            if pull % 2 == 0 {
                ids[0] = 9;
            }
            let ids = ids.iter().flat_map(|id| id.to_le_bytes());
            let keys: Vec<u8> = batch::header(TableId(1), 0, 1000).into_iter().chain(ids).collect();
            hot.offer(now, ShardId(0), &keys, 1000);
            assert!(hot.survey.as_ref().is_none_or(|survey| survey.candidates.len() <= MAX_CANDIDATES));
            now = now + Duration::from_millis(60);
            hot.tick(now);
        }
        let found: Vec<_> = hot.hottest().iter().map(|hot| (hot.id, (hot.share * 10.0).round())).collect();
        assert_eq!(found, [(8, 10.0), (7, 10.0), (9, 5.0)]);

        hot.tick(now + SURVEY_TIME);
        hot.tick(now + SURVEY_TIME + KEPT_FOR);
        assert_eq!(hot.hottest(), []);
    }

    #[test]
    fn every_shard_gets_its_turn_though_each_step_starts_with_the_first() {
        let (mut hot, mut now) = (HotIds::default(), Time::default());
        let keys = [&batch::header(TableId(1), 0, 1)[..], &[0; 8]].concat();
        for _step in 0..100 {
            (0..4).for_each(|shard| hot.offer(now, ShardId(shard), &keys, 1));
            now = now + Duration::from_millis(100);
            hot.tick(now);
        }
        assert_eq!(hot.hottest().len(), 4);
    }
}
