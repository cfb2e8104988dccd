//! Decides which of a lane's uncertain pushes were applied: one choice that fits every reading of every row.
//!
//! It walks the pushes in order and keeps every *world*, a choice for the uncertain pushes so far, that the
//! readings allow. A reading rules out nearly all wrong worlds, so few are alive at once. The choice is only a
//! proposal: the judge holds every reading to it, so a mistake here can never excuse a violation. It can raise a
//! false alarm: the search is bounded, and may fail if dozens of unread pushes were refused here and there.

use crate::Outcome;
use crate::lane::Lane;

/// The most worlds kept. Beyond it, those that switch most often between applied and not are dropped: a
/// session applies its pushes in order until it ends, so real worlds switch seldom.
const MAX_WORLDS: usize = 2048;
/// Refusals that the worker never heard of make the real world switch often, and worlds that apply nothing, which
/// no reading can rule out, would crowd it out. So a second search forgives this many switches for each reading
/// that a world explains.
const SWITCHES_PER_READING: i64 = 3;
/// The last resort before a violation is reported. It holds every choice for 15 pushes with no reading between.
const MAX_WORLDS_AT_LAST: usize = 1 << 15;

/// For each push, whether it was applied. If no choice fits, one that fits for as long as any does.
pub(crate) fn resolve(lane: &Lane) -> Vec<bool> {
    let saved: Vec<bool> = lane.pushes.iter().map(|push| push.outcome == Outcome::Saved).collect();
    if lane.pushes.iter().all(|push| matches!(push.outcome, Outcome::Saved | Outcome::Refused)) {
        return saved;
    }
    let evidence = Evidence::gather(lane);
    // A world that fits the values and not the times lets the judge name the violation rightly.
    let chosen = search(lane, &evidence, true, 0, MAX_WORLDS)
        .or_else(|_| search(lane, &evidence, true, SWITCHES_PER_READING, MAX_WORLDS))
        .or_else(|_| search(lane, &evidence, true, SWITCHES_PER_READING, MAX_WORLDS_AT_LAST))
        .or_else(|_| search(lane, &evidence, false, 0, MAX_WORLDS));
    let mut applied = saved;
    chosen.unwrap_or_else(|closest| closest).into_iter().for_each(|place| applied[place] = true);
    applied
}

/// What the readings with one count demand of the push that brings a row to that count.
#[derive(Clone, Copy)]
struct Demand {
    checksum: i64,
    complete_until_ns: u64,
    horizon_ns: u64,
}

struct Evidence {
    /// By row and count, up to the highest count read.
    demands: Vec<Vec<Option<Demand>>>,
    /// By push: the rows it touches, each with the first acknowledgement of a later push to that row.
    touches: Vec<Vec<(usize, u64)>>,
}

impl Evidence {
    fn gather(lane: &Lane) -> Evidence {
        let mut evidence = Evidence { demands: vec![], touches: vec![vec![]; lane.pushes.len()] };
        for (number, row) in lane.rows.iter().enumerate() {
            for (place, next) in row.pushes.iter().zip(&lane.first_acks(&row.pushes)[1..]) {
                evidence.touches[*place].push((number, next.map_or(u64::MAX, |(ns, _)| ns)));
            }
            let mut demands = vec![None];
            for reading in &row.readings {
                let Some((count, checksum)) = reading.integers() else { continue };
                if count <= row.pushes.len() {
                    demands.resize(demands.len().max(count + 1), None);
                    let loosest = Demand { checksum, complete_until_ns: 0, horizon_ns: u64::MAX };
                    let demand = demands[count].get_or_insert(loosest);
                    demand.complete_until_ns = demand.complete_until_ns.max(reading.complete_until_ns());
                    demand.horizon_ns = demand.horizon_ns.min(reading.horizon_ns());
                }
            }
            evidence.demands.push(demands);
        }
        evidence
    }
}

#[derive(Clone)]
struct World {
    /// The count and checksum of each row.
    rows: Vec<(usize, i64)>,
    switches: i64,
    /// The demands that it has met.
    explained: i64,
    applied_last: bool,
    /// The last uncertain push that it applied, as an index into the search's trail.
    last_choice: Option<usize>,
}

impl World {
    /// Applies a push, and says whether the readings allow the result.
    fn apply(&mut self, lane: &Lane, evidence: &Evidence, place: usize, timed: bool) -> bool {
        let push = lane.pushes[place];
        evidence.touches[place].iter().all(|&(row, next_ack_ns)| {
            let (count, checksum) = &mut self.rows[row];
            *count += 1;
            *checksum += i64::from(push.weight);
            evidence.demands[row].get(*count).copied().flatten().is_none_or(|demand| {
                self.explained += 1;
                let in_time = push.sent_ns <= demand.horizon_ns && next_ack_ns >= demand.complete_until_ns;
                demand.checksum == *checksum && (in_time || !timed)
            })
        })
    }

    fn note(&mut self, applied: bool) {
        self.switches += i64::from(applied != self.applied_last);
        self.applied_last = applied;
    }

    /// Whether some reading of the row has a higher count than this world has reached.
    fn is_short(&self, evidence: &Evidence, row: usize) -> bool {
        self.rows[row].0 + 1 < evidence.demands[row].len()
    }
}

/// The uncertain pushes applied in a world that fits, or else in the one that lasted longest.
fn search(
    lane: &Lane,
    evidence: &Evidence,
    timed: bool,
    credit: i64,
    max_worlds: usize,
) -> Result<Vec<usize>, Vec<usize>> {
    // Each entry is an uncertain push that some world applied, and that world's entry before it.
    let mut trail: Vec<(usize, Option<usize>)> = vec![];
    let choices = |trail: &[(usize, Option<usize>)], last: Option<usize>| {
        std::iter::successors(last, |at| trail[*at].1).map(|at| trail[at].0).collect()
    };
    let start = World {
        rows: vec![(0, 0); lane.rows.len()],
        switches: 0,
        explained: 0,
        applied_last: true,
        last_choice: None,
    };
    let mut worlds = vec![start];
    for place in 0..=lane.pushes.len() {
        let done = |world: &&World| (0..lane.rows.len()).all(|row| !world.is_short(evidence, row));
        if let Some(world) = worlds.iter().find(done) {
            return Ok(choices(&trail, world.last_choice));
        }
        let closest = worlds[0].last_choice;
        match lane.pushes.get(place).map(|push| push.outcome) {
            None => worlds.clear(),
            Some(Outcome::Refused) => {}
            Some(Outcome::Saved) => worlds.retain_mut(|world| world.apply(lane, evidence, place, timed)),
            Some(Outcome::InDoubt | Outcome::Pending) => {
                for at in 0..worlds.len() {
                    // A push that no reading could show is taken to be absent, which demands the least. That is no switch.
                    if !evidence.touches[place].iter().any(|(row, _)| worlds[at].is_short(evidence, *row)) {
                        continue;
                    }
                    let mut with = worlds[at].clone();
                    worlds[at].note(false);
                    if with.apply(lane, evidence, place, timed) {
                        with.note(true);
                        trail.push((place, with.last_choice));
                        with.last_choice = Some(trail.len() - 1);
                        worlds.push(with);
                    }
                }
                worlds.sort_by(|a, b| (&a.rows, a.switches).cmp(&(&b.rows, b.switches)));
                worlds.dedup_by(|a, b| a.rows == b.rows);
                worlds.sort_by_key(|world| world.switches - credit * world.explained);
                worlds.truncate(max_worlds);
            }
        }
        if worlds.is_empty() {
            return Err(choices(&trail, closest));
        }
    }
    unreachable!("past the last push no world is left")
}
