//! Whether large packets get through a link. With a wrong MTU they do not, while statuses still do.
//!
//! Two followers exchange no entries until one of them leads, so a node sends each fellow voter a large *probe* now and then.
//! It takes the lane for copies, because a lost packet holds up all that is behind it.
//!
//! Probes must not take a narrow link from its work. So a busy link gets them rarely, and one on which entries queue up gets
//! none. There entries that stand still count instead.

use bytes::Bytes;
use embedps_protocol::LARGE_PADDING;
use embedps_protocol::peer::Note;

use super::Rounds;
use super::batches::Batches;

const PERIOD_TICKS: u64 = 320;
/// On a link that has carried more than a probe since the last.
const BUSY_PERIOD_TICKS: u64 = 2400;
/// After a probe that has had no answer.
const RETRY_TICKS: u64 = 80;
/// What has taken this long is late: the peer's echo, or a batch.
const LATE_TICKS: u64 = 40;
/// Large packets count as lost once more probes than this in a row have had no answer.
const MAX_UNANSWERED: u32 = 4;

#[derive(Default)]
pub(super) struct Probes {
    /// The round of the last probe or answer, or in which the first was asked for.
    last_round: Option<u64>,
    unanswered: u32,
    /// Of entries and copies, since the last answer.
    carried_bytes: usize,
}

impl Probes {
    /// A peer that has not lately `echoed` a round gets none, since its silence would show nothing.
    pub(super) fn poll(&mut self, rounds: &Rounds, echoed: Option<u64>, batches: &Batches) -> Option<Note> {
        let waited_ticks = rounds.ticks_since(*self.last_round.get_or_insert(rounds.newest()));
        let period_ticks = match self.unanswered {
            0 if self.carried_bytes > LARGE_PADDING.len() && !batches.is_blocked(rounds) => BUSY_PERIOD_TICKS,
            1..=MAX_UNANSWERED => RETRY_TICKS,
            _ => PERIOD_TICKS,
        };
        let is_late = |round| rounds.ticks_since(round) >= LATE_TICKS;
        let has_queue = batches.oldest_round().is_some_and(is_late);
        if waited_ticks < period_ticks
            || echoed.is_none_or(is_late)
            || (has_queue && !batches.is_blocked(rounds))
        {
            return None;
        }
        (self.last_round, self.unanswered) = (Some(rounds.newest()), self.unanswered.saturating_add(1));
        (!has_queue).then(|| Note::Probe { padding: Bytes::from_static(&LARGE_PADDING) })
    }

    pub(super) fn count_carried(&mut self, bytes: usize) {
        self.carried_bytes = self.carried_bytes.saturating_add(bytes);
    }

    /// However late it comes. The next probe waits from now, so that they do not pile up on a slow link.
    pub(super) fn hear_answer(&mut self, rounds: &Rounds) {
        *self = Self { last_round: Some(rounds.newest()), ..Self::default() };
    }

    pub(super) fn are_lost(&self) -> bool {
        self.unanswered > MAX_UNANSWERED
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probes_count_as_lost_only_while_the_peer_is_heard_and_until_one_is_answered() {
        let (mut rounds, mut probes) = (Rounds::new(0), Probes::default());
        for is_heard in [false, true] {
            for _ in 0..=PERIOD_TICKS + RETRY_TICKS * u64::from(MAX_UNANSWERED) {
                rounds.tick();
                probes.poll(&rounds, Some(rounds.newest()).filter(|_| is_heard), &Batches::default());
            }
            assert_eq!(probes.are_lost(), is_heard);
        }
        probes.hear_answer(&rounds);
        assert!(!probes.are_lost());
    }
}
