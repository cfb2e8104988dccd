//! Slows a worker to the pace of a shard that stays overloaded, so that its pushes do not queue for ever longer.
//!
//! A push waits behind all the worker's earlier ones. On a full link, a window of sixteen saves no more of them than a window
//! of two. It only makes each take eight times as long, and the worker's rows as much staler. So once pushes have been late
//! for some time, or the leader says that they queue, the window keeps only as many as the shard answers within the target.
//!
//! A worker that has yet to see the shard keep up queues only a few pushes behind the leader's credit, as TCP starts slowly.
//!
//! An outage does not count, since its backlog is answered at once when it ends. A worker rides it out with its whole window.

use std::time::Duration;

use embedps_protocol::Time;

/// With two parts, the next is ready when one is answered.
const MIN_PARTS: usize = 2;
/// How many parts an unproven window keeps while it waits for credit. `PROVING_ANSWERS` timely answers lift this limit.
const FIRST_PARTS: usize = 4;
const PROVING_ANSWERS: u32 = 16;
/// A push is late after this many times the target. A worker stands still while its window shrinks, so a small overrun is not worth
/// shrinking it.
const LATE_FACTOR: u32 = 2;
/// The limit is lifted by answers that are this many times quicker than the target. In a short window, they must stay that quick
/// for as long as the target: a full log takes a burst of pushes after each checkpoint, and then as few as before.
const PROMPT_DIVISOR: u32 = 8;
/// For the same reason, a limit grows at most by this factor with each answer.
const MAX_GROWTH: f64 = 2.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum WindowLimit {
    /// The window has had only this many answers, and none was late.
    Unproven(u32),
    Free,
    /// Every answer has been late since then.
    Late(Time),
    /// The window keeps at most `parts`. The shard last seemed overloaded at `slow_at`.
    Limited {
        parts: usize,
        slow_at: Time,
    },
}

impl Default for WindowLimit {
    fn default() -> Self {
        Self::Unproven(0)
    }
}

impl WindowLimit {
    /// Takes in for how long pushes queue at a leader that is reachable.
    pub(super) fn note_queue(&mut self, now: Time, queue_time: Duration, target: Duration) {
        let parts = match *self {
            _ if queue_time <= target => return,
            // The queue keeps the shard busy, and a second part would wait for two turns.
            _ if queue_time > target * LATE_FACTOR => 1,
            Self::Limited { parts, .. } => parts,
            _ => MIN_PARTS,
        };
        *self = Self::Limited { parts, slow_at: now };
    }

    /// A part is answered after this `wait`. With it, the window had `depth` parts.
    pub(super) fn note_answer(&mut self, now: Time, wait: Duration, depth: usize, target: Duration) {
        let is_prompt = wait * PROMPT_DIVISOR <= target;
        let parts = MIN_PARTS.max((depth as f64 * target.div_duration_f64(wait).min(MAX_GROWTH)) as usize);
        *self = match *self {
            Self::Limited { slow_at, .. } if is_prompt && depth <= MIN_PARTS && now - slow_at < target => {
                Self::Limited { parts: MIN_PARTS, slow_at }
            }
            Self::Unproven(answers) if wait <= target * LATE_FACTOR => match answers + 1 {
                PROVING_ANSWERS => Self::Free,
                answers => Self::Unproven(answers),
            },
            _ if is_prompt => Self::Free,
            Self::Free | Self::Late(_) if wait <= target * LATE_FACTOR => Self::Free,
            Self::Free | Self::Unproven(_) => Self::Late(now),
            Self::Late(since) if now - since < target => return,
            _ => Self::Limited { parts, slow_at: now },
        };
    }

    /// Whether a window that holds `parts` should take no more. `awaits_credit` means that a live leader has no room for its next
    /// part.
    pub(super) fn holds_back(self, parts: usize, awaits_credit: bool) -> bool {
        match self {
            Self::Unproven(_) => awaits_credit && parts >= FIRST_PARTS,
            Self::Limited { parts: most, .. } => parts >= most,
            Self::Free | Self::Late(_) => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const TARGET: Duration = Duration::from_secs(2);

    /// A worker keeps its window of 16 full, and the shard takes these times for one push after another. Returns their waits.
    fn waits(times_ms: impl Iterator<Item = u64>) -> Vec<(Duration, WindowLimit)> {
        let (mut limit, mut now, mut window) = (WindowLimit::Free, Time::default(), VecDeque::new());
        Vec::from_iter(times_ms.map(|ms| {
            while window.len() < 16 && !limit.holds_back(window.len(), true) {
                window.push_back((now, window.len() + 1));
            }
            let (admitted, depth) = window.pop_front().expect("the shard is left idle");
            now = now + Duration::from_millis(ms);
            limit.note_answer(now, now - admitted, depth, TARGET);
            (now - admitted, limit)
        }))
    }

    #[test]
    fn pushes_to_a_slow_shard_come_to_take_the_target_and_the_window_returns_with_its_speed() {
        let waits = waits([400; 60].into_iter().chain([5; 10]));
        assert!(waits[40..60].iter().all(|(wait, _)| *wait <= TARGET), "{waits:?}");
        assert_eq!(waits[69].1, WindowLimit::Free);
    }

    #[test]
    fn a_burst_of_prompt_answers_ends_the_limit_only_if_it_lasts() {
        let (mut limit, began, prompt) = (WindowLimit::Free, Time::default(), Duration::from_millis(5));
        limit.note_queue(began, 10 * TARGET, TARGET);
        assert!(limit.holds_back(1, true));
        limit.note_answer(began + TARGET / 2, prompt, 1, TARGET);
        assert!(limit.holds_back(MIN_PARTS, true));
        limit.note_answer(began + TARGET, prompt, 1, TARGET);
        assert_eq!(limit, WindowLimit::Free);
    }

    #[test]
    fn an_outage_leaves_the_window_whole() {
        let waits = waits([5, 30_000].into_iter().chain([5; 40]));
        assert!(waits.iter().all(|(_, limit)| !limit.holds_back(16, true)), "{waits:?}");
    }
}
