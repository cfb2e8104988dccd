//! Tells a push that waits at a shard which makes progress from one that waits in vain.
//!
//! An answer to the oldest part is progress. But a turn among thousands of clients can take minutes, and a leader whose followers'
//! disks hang answers probes all the same. So a call that has waited long has a barrier sent behind the push. It is progress if the
//! barrier's index has grown since the last, while the leader has kept the push or has only said that it is busy.
//!
//! A crowd's barriers would take a quarter of an overloaded leader's time, so each of its clients asks only once in a timeout.
//!
//! On a slow link the push may still lie behind those for the node's other shards, and the barrier with it. Until the barrier is
//! answered, the answers to those earlier pushes are progress too. So are the bytes that the node takes in, until it has read the part.

use std::time::Duration;

use embedps_protocol::{Address, Answer, Decline, Op, Time};

use super::Window;
use crate::core::CallId;
use crate::core::context::{Attempt, Context, Topic};

/// Bytes count as progress in so many of a part's attempts. One that is sent again and again gets nowhere.
const MAX_UPLOADS: u32 = 3;

/// What the client has learnt since the oldest part became the oldest.
#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    seen_at: Time,
    asked_at: Option<Time>,
    /// Of the last barrier since an attempt lost its way or was declined, unless as busy.
    index: Option<u64>,
    /// In a crowd, the index of the part before, with which the first barrier is compared.
    acknowledged: Option<u64>,
    transit: Transit,
    /// The last attempt has failed only because the leader was busy.
    is_put_off: bool,
    /// In how many attempts bytes have counted, and the last of those.
    uploads: u32,
    uploading: Option<Attempt>,
}

/// Whether the leader has read what was sent for the oldest part.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Transit {
    #[default]
    Unknown,
    AskedAt(Time),
    Read,
}

/// When a part that has been answered was first sent, and when its answer came.
#[derive(Clone, Copy, Default)]
pub(in crate::core) struct Answered {
    pub sent_at: Time,
    pub at: Time,
    pub index: Option<u64>,
}

impl Progress {
    /// The time before the next question, as late as still lets a held pull see the answer.
    fn pause_in_a_crowd(&self, period: Duration) -> Duration {
        match self.asked_at {
            None if self.acknowledged.is_none() => period * 2,
            Some(at) if self.seen_at < at => period,
            _ => period * 11 / 4,
        }
    }

    /// The part itself goes out only now.
    pub(super) fn note_grant(&mut self) {
        (self.transit, self.is_put_off) = (Transit::Unknown, false);
    }

    /// The leader has not kept the part, so what it saves from here on was not saved ahead of it.
    pub(super) fn note_failure(&mut self) {
        (self.index, self.is_put_off) = (None, false);
    }

    /// What still holds after the leader has said that it is busy.
    pub(super) fn put_off(self) -> Self {
        Self { is_put_off: true, ..self }
    }
}

impl Window {
    /// When the shard was last seen to make progress. It is asked at most once in a `period` while it shows none.
    ///
    /// `answers` has the [last answer](Self::last_answer) of each shard, with its leader.
    pub(in crate::core) fn progress_at(
        &mut self,
        cx: &mut Context,
        period: Duration,
        answers: &[(Address, Answered)],
    ) -> Time {
        if let (Transit::AskedAt(asked_at), Some(flight)) = (self.progress.transit, &self.flight) {
            let earlier =
                answers.iter().filter(|(node, it)| it.sent_at <= asked_at && *node == flight.way.leader.node);
            self.progress.seen_at = earlier.map(|(_, it)| it.at).fold(self.progress.seen_at, Time::max);
        }
        let is_crowd = cx.crowd.is_large(&cx.limits);
        if self.progress.asked_at.is_none() {
            self.progress.acknowledged = self.answered.index.filter(|_| is_crowd);
        }
        let pause = if is_crowd { self.progress.pause_in_a_crowd(period) } else { period };
        if cx.now - self.progress.asked_at.unwrap_or(self.waiting_since) >= pause {
            self.ask_for_progress(cx);
        }
        self.waiting_since.max(self.progress.seen_at)
    }

    /// A long message is on its way to the node. If the oldest part may be that or lie behind it, returns its call.
    pub(in crate::core) fn note_upload(&mut self, now: Time, node: &Address) -> Option<CallId> {
        self.flight.as_ref().filter(|it| it.way.first_stop() == node && !it.overdue.is_read())?;
        let progress = &mut self.progress;
        progress.uploads += u32::from(progress.uploading.replace(self.attempt) != Some(self.attempt));
        if progress.uploads > MAX_UPLOADS {
            return None;
        }
        progress.seen_at = now;
        self.oldest()
    }

    pub(in crate::core) fn last_answer(&self, cx: &Context) -> Option<(Address, Answered)> {
        Some((cx.routes.get(&self.shard)?.leader.as_ref()?.node.clone(), self.answered))
    }

    fn ask_for_progress(&mut self, cx: &mut Context) {
        let put_off = self.progress.is_put_off.then(|| cx.way_to_leader(self.shard)).flatten();
        let Some(way) = self.flight.as_ref().map(|flight| &flight.way).or(put_off.as_ref()) else { return };
        cx.send_to_leader(way, Topic::Progress(self.shard), self.attempt, Op::Barrier { shard: self.shard });
        self.progress.asked_at = Some(cx.now);
        if self.progress.transit == Transit::Unknown {
            self.progress.transit = Transit::AskedAt(cx.now);
        }
    }

    pub(in crate::core) fn handle_barrier(
        &mut self,
        now: Time,
        attempt: Attempt,
        result: Result<Answer, Decline>,
    ) {
        let progress = &mut self.progress;
        if progress.asked_at.is_none() {
            return;
        }
        progress.transit = Transit::Read;
        let Ok(Answer::Saved { claim, .. }) = result else { return };
        if attempt != self.attempt && !progress.is_put_off {
            return;
        }
        let index = claim.claim.position.index;
        if progress.index.or(progress.acknowledged.take()).is_some_and(|last| last < index) {
            progress.seen_at = now;
        }
        progress.index = progress.index.max(Some(index));
    }
}
