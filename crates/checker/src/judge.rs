//! Holds every reading of a lane to the sequence of pushes that were applied, and words what is wrong.

use crate::lane::{Lane, Reading, Row};
use crate::verdict::ms;
use crate::{Kind, Outcome, Verdict};

/// How far back, in pushes, to look for the one that would explain a wrong value.
const MAX_SUSPECTS: usize = 256;

pub(crate) fn judge(lane: &Lane, applied: &[bool], verdict: &mut Verdict) {
    let mut shown = vec![false; lane.pushes.len()];
    let mut cuts = vec![];
    for row in &lane.rows {
        let sequence = Sequence::new(lane, row, applied);
        let (fitting, wrong): (Vec<_>, Vec<_>) = row.readings.iter().partition(|read| sequence.fits(read));
        // One lost or doubled push spoils every later reading, so only the first is worth telling.
        if let Some(first) = wrong.iter().min_by_key(|reading| reading.pull.end_ns) {
            verdict.report(|| sequence.explain(first, wrong.len()));
        }
        let highest = fitting.iter().map(|reading| reading.count as usize).max().unwrap_or(0);
        sequence.places[..highest].iter().for_each(|place| shown[*place] = true);
        for reading in fitting {
            sequence.check_times(reading, highest, verdict);
            let count = reading.count as usize;
            let last_shown = count.checked_sub(1).map(|last| sequence.places[last]);
            cuts.push(Cut { reading, row, last_shown, first_missing: sequence.places.get(count).copied() });
        }
    }
    check_atomic(lane, cuts, verdict);
    let unread =
        lane.pushes.iter().zip(shown).filter(|(push, shown)| push.outcome == Outcome::Saved && !shown);
    verdict.unread_pushes += unread.count() as u64;
}

/// Where a reading cuts the lane's pushes into those it shows and those it does not.
struct Cut<'a> {
    reading: &'a Reading<'a>,
    row: &'a Row<'a>,
    last_shown: Option<usize>,
    first_missing: Option<usize>,
}

/// All rows that one pull got from the shard must be cut at the same push.
fn check_atomic(lane: &Lane, mut cuts: Vec<Cut>, verdict: &mut Verdict) {
    cuts.sort_by_key(|cut| cut.reading.pull_number);
    for cuts in cuts.chunk_by(|a, b| a.reading.pull_number == b.reading.pull_number) {
        let ahead = cuts.iter().filter_map(|cut| Some((cut.last_shown?, cut.row.id))).max();
        let behind = cuts.iter().filter_map(|cut| Some((cut.first_missing?, cut.row.id))).min();
        if let (Some((shown, ahead)), Some((missing, behind))) = (ahead, behind)
            && missing <= shown
        {
            verdict.report(|| {
                let (pull, shown, missing) = (pull(cuts[0].reading), push(lane, shown), push(lane, missing));
                (Kind::Torn, format!("{pull} shows {shown} in row {ahead}, but row {behind} lacks {missing}"))
            });
        }
    }
}

/// The pushes applied to one row, in order.
struct Sequence<'a> {
    lane: &'a Lane<'a>,
    row: &'a Row<'a>,
    places: Vec<usize>,
    /// This and the next are by count.
    checksums: Vec<i64>,
    first_missing_acks: Vec<Option<(u64, usize)>>,
}

impl<'a> Sequence<'a> {
    fn new(lane: &'a Lane, row: &'a Row, applied: &[bool]) -> Sequence<'a> {
        let places: Vec<usize> = row.pushes.iter().copied().filter(|place| applied[*place]).collect();
        let mut checksums = vec![0];
        for (count, place) in places.iter().enumerate() {
            checksums.push(checksums[count] + i64::from(lane.pushes[*place].weight));
        }
        Sequence { lane, row, checksums, first_missing_acks: lane.first_acks(&places), places }
    }

    fn fits(&self, reading: &Reading) -> bool {
        reading.integers().is_some_and(|(count, checksum)| self.checksums.get(count) == Some(&checksum))
    }

    /// `highest` is the highest count that any reading of the row rightly shows.
    fn check_times(&self, reading: &Reading, highest: usize, verdict: &mut Verdict) {
        let (count, row) = (reading.count as usize, self.row.id);
        if let Some(&last) = self.places[..count].last()
            && self.lane.pushes[last].sent_ns > reading.horizon_ns()
        {
            verdict.report(|| {
                let (pull, push) = (pull(reading), push(self.lane, last));
                (Kind::FromTheFuture, format!("{pull} shows {push} in row {row}, before it was sent"))
            });
        }
        let Some((acked_ns, missing)) = self.first_missing_acks[count] else { return };
        let age_ns = reading.pull.begin_ns.saturating_sub(acked_ns);
        verdict.oldest_data_ns = verdict.oldest_data_ns.max(age_ns);
        if acked_ns < reading.complete_until_ns() {
            verdict.report(|| {
                let (kind, sequel) = if self.places.get(highest).is_some_and(|unseen| *unseen <= missing) {
                    (Kind::Lost, "; no pull ever showed it")
                } else if reading.pull.worker == self.lane.worker {
                    (Kind::OwnPushMissing, "")
                } else {
                    (Kind::Stale, "")
                };
                let (pull, push, age_ms) = (pull(reading), push(self.lane, missing), ms(age_ns));
                (
                    kind,
                    format!("row {row} of {pull} lacks {push}, acknowledged {age_ms:.3} ms before{sequel}"),
                )
            });
        }
    }

    /// Words a reading that is no prefix of the sequence.
    fn explain(&self, reading: &Reading, wrong_readings: usize) -> (Kind, String) {
        let suspect = reading.integers().and_then(|(count, checksum)| self.suspect(count, checksum));
        let (kind, cause) = suspect.unwrap_or_else(|| {
            let expected = reading.integers().and_then(|(count, _)| self.checksums.get(count));
            let cause = match expected {
                Some(checksum) => format!("so many of its pushes add up to {checksum}"),
                None => format!("at most {} of its pushes can have been applied", self.places.len()),
            };
            (Kind::Invented, cause)
        });
        let message = format!(
            "{} got count {} and checksum {} for worker {} in row {} of shard {}: {cause} (wrong readings of \
             these columns: {wrong_readings})",
            pull(reading),
            reading.count,
            reading.checksum,
            self.lane.worker,
            self.row.id,
            self.lane.shard,
        );
        (kind, message)
    }

    /// Looks for one push too many, or a run of pushes too few, that would give these values.
    fn suspect(&self, count: usize, checksum: i64) -> Option<(Kind, String)> {
        let lane = self.lane;
        if let Some(before) = self.checksums.get(count.wrapping_sub(1)) {
            let weighs_the_excess =
                |place: &&usize| i64::from(lane.pushes[**place].weight) == checksum - before;
            if let Some(twice) =
                self.places[..count - 1].iter().rev().take(MAX_SUSPECTS).find(weighs_the_excess)
            {
                return Some((
                    Kind::AppliedTwice,
                    format!("as if {} were applied twice", push(lane, *twice)),
                ));
            }
            let refused =
                self.row.pushes.iter().filter(|place| lane.pushes[**place].outcome == Outcome::Refused);
            if let Some(refused) = refused.rev().find(weighs_the_excess) {
                let cause = format!("as if {} were applied, though refused", push(lane, *refused));
                return Some((Kind::RefusedButApplied, cause));
            }
        }
        for lost in 1..=MAX_SUSPECTS {
            let shortfall = self.checksums.get(count + lost)? - checksum;
            let weighs_the_shortfall =
                |at: &usize| self.checksums[at + lost] - self.checksums[*at] == shortfall;
            if let Some(first) = (0..count).rev().take(MAX_SUSPECTS / lost).find(weighs_the_shortfall) {
                let first = push(lane, self.places[first]);
                return Some((Kind::Lost, format!("as if {lost} in a row were lost, from {first} on")));
            }
        }
        None
    }
}

fn pull(reading: &Reading) -> String {
    let pull = reading.pull;
    format!("worker {}'s pull from {} to {} ns", pull.worker, pull.begin_ns, pull.end_ns)
}

fn push(lane: &Lane, place: usize) -> String {
    let push = lane.pushes[place];
    format!(
        "worker {}'s push {place} to shard {} (weight {}, sent at {} ns)",
        lane.worker, lane.shard, push.weight, push.sent_ns
    )
}
