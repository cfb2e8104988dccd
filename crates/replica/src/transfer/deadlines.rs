//! How fast checkpoints must go, in bytes written for each byte of log.
//!
//! A shard holds on to the log from where its last checkpoint began until its next one is finished. So each has
//! a deadline, in bytes of log, and they are served in that order at the slowest even pace that misses none.

/// The fastest pace. This and the next two are multiples of the pace that writes all rows once in a span.
const MAX_HURRY: f64 = 4.0;
/// On a disk that is only just busy, checkpoints are put off for as long as this pace would make up for it.
const CATCH_UP: f64 = 1.5;
/// The same on the busiest disk. The rest, up to the fastest, is for a checkpoint that has paused and frees less than planned.
const MAX_CATCH_UP: f64 = 3.0;
/// On a busy disk, the log may pass its span by one part in so many. That is half way to its bound.
const OVERDRAFT: u64 = 14;

/// What one shard owes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Debt {
    /// The log that its checkpoint does not cover.
    pub(crate) log_bytes: u64,
    /// What it must write to free that.
    pub(crate) row_bytes: u64,
}

/// A busy disk is left to the log, which pushes wait for, as long as the delay can be made up. `strain` is above 1 on
/// a busy disk. The more pushes wait now, the greater the hurry that is risked later; a disk that is always a little
/// slow is better off with an even pace.
pub(crate) fn pace(mut debts: Vec<Debt>, span_bytes: u64, strain: f64) -> f64 {
    let is_disk_busy = strain > 1.0;
    debts.retain(|debt| debt.log_bytes > 0);
    let deadline_bytes = span_bytes + if is_disk_busy { span_bytes / OVERDRAFT } else { 0 };
    let needed = needed_pace(&mut debts, deadline_bytes);
    let owed_bytes: u64 = debts.iter().map(|debt| debt.row_bytes).sum();
    let usual = owed_bytes as f64 / span_bytes.max(1) as f64;
    let can_wait = needed < (CATCH_UP * strain).min(MAX_CATCH_UP) * usual;
    if is_disk_busy && can_wait { 0.0 } else { needed.min(MAX_HURRY * usual) }
}

/// The slowest even pace at which no shard holds on to more log than `deadline_bytes`.
pub(crate) fn needed_pace(debts: &mut [Debt], deadline_bytes: u64) -> f64 {
    debts.sort_unstable();
    let (mut owed_bytes, mut needed) = (0, 0.0f64);
    for debt in debts.iter().rev() {
        owed_bytes += debt.row_bytes;
        needed = needed.max(owed_bytes as f64 / deadline_bytes.saturating_sub(debt.log_bytes).max(1) as f64);
    }
    needed
}

#[cfg(test)]
mod tests {
    use super::*;

    const SPAN: u64 = 120_000;
    const ROWS: u64 = 6000;
    const STEP: u64 = 20;
    const JUST_BUSY: f64 = 1.001;

    /// Six shards through ten spans of log. Returns the longest uncovered log, and the pace at each step.
    fn run(strain: impl Fn(u64) -> f64) -> (u64, Vec<f64>) {
        // For each shard, where the log stood when its finished checkpoint was begun.
        let (mut covered, mut longest, mut paces) = ([0; 6], 0, Vec::new());
        let (mut shard, mut begun, mut written) = (0, 0, 0.0);
        for logged in (STEP..10 * SPAN).step_by(STEP as usize) {
            let debt = |at: usize| Debt {
                log_bytes: logged - covered[at],
                row_bytes: ROWS - if at == shard { written as u64 } else { 0 },
            };
            paces.push(pace((0..6).map(debt).collect(), SPAN, strain(logged)));
            longest = longest.max(debt(shard).log_bytes);
            written += paces[paces.len() - 1] * STEP as f64;
            if written >= ROWS as f64 {
                covered[shard] = begun;
                (shard, begun, written) = ((shard + 1) % 6, logged, 0.0);
            }
        }
        (longest, paces)
    }

    #[test]
    fn the_log_keeps_to_its_span_at_an_even_pace_from_the_first_round_on() {
        let (longest, paces) = run(|_| 0.0);
        assert!(longest <= SPAN + SPAN / 100, "{longest}");
        assert!(paces.iter().filter(|pace| (0.25..0.4).contains(*pace)).count() > paces.len() * 99 / 100);
    }

    #[test]
    fn a_disk_that_is_busy_for_a_while_is_left_to_the_log() {
        let is_busy = |logged| logged % (SPAN / 3) < SPAN / 20;
        let (longest, paces) = run(|logged| if is_busy(logged) { JUST_BUSY } else { 0.0 });
        assert!(longest <= SPAN + SPAN / OVERDRAFT, "{longest}");
        let while_busy = (1..).zip(paces).filter(|(step, _)| is_busy(step * STEP)).map(|(_, pace)| pace);
        assert_eq!(while_busy.sum::<f64>(), 0.0);
    }

    #[test]
    fn a_disk_that_is_always_busy_gets_no_more_to_write_and_the_log_stays_short_of_its_bound() {
        let ((longest, busy), (_, idle)) = (run(|_| JUST_BUSY), run(|_| 0.0));
        assert!(longest < SPAN + SPAN / 10, "{longest}");
        assert!(busy.iter().sum::<f64>() <= idle.iter().sum());
        assert!(busy.iter().filter(|pace| **pace > 0.6).count() < busy.len() / 50, "it gets bursts");
    }

    #[test]
    fn a_disk_that_holds_pushes_up_is_left_to_the_log_for_as_long_as_the_bound_allows() {
        let (longest, paces) = run(|logged| if logged < SPAN * 2 / 3 { 10.0 } else { 0.0 });
        assert!(longest < SPAN + SPAN / 10, "{longest}");
        assert_eq!(paces[..(SPAN * 2 / 3 / STEP) as usize - 1].iter().sum::<f64>(), 0.0);
        assert!(run(|_| 10.0).0 < SPAN + SPAN / 10);
    }
}
