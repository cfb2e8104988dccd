//! Ends parts, or starts a new attempt, according to what the shard answers.

use std::time::Duration;

use embedps_protocol::{Address, Answer, Decline, Refusal};

use super::part::{Ended, Part};
use super::progress::Answered;
use super::{Offer, Session, Window};
use crate::Outcome;
use crate::core::context::{Attempt, Context, Task};

impl Window {
    /// Takes in the response to a push or an offer. An answer is final even if it is for the copy of an earlier attempt.
    pub(in crate::core) fn handle_push(
        &mut self,
        cx: &mut Context,
        serial: u64,
        attempt: Attempt,
        result: Result<Answer, Decline>,
    ) -> Ended {
        let found = self.parts.binary_search_by_key(&serial, |part| part.serial);
        let Ok(at) = found else { return Ended::new() };
        cx.wake(Task::Window(self.shard));
        match result {
            Ok(Answer::Granted { credit_bytes }) => {
                if let (0, Offer::Made(parts)) = (at, self.offer) {
                    (self.offer, self.credit_bytes, self.busy_since) =
                        (Offer::Granted(parts), Some(credit_bytes as usize), None);
                    self.grant_wait = cx.now - self.waiting_since;
                    self.progress.note_grant();
                    self.wait_anew(cx);
                }
                Ended::new()
            }
            Ok(Answer::OfferAgain) => {
                if let (0, Offer::Made(_)) = (at, self.offer) {
                    self.offer = Offer::None;
                    self.wait_anew(cx);
                }
                Ended::new()
            }
            Ok(_) if self.parts[at].sent.is_none() => Ended::new(),
            Ok(Answer::Saved { claim, credit_bytes }) => {
                self.credit_bytes = Some(credit_bytes as usize);
                let (part, serial) = (self.take(cx, at), cx.serial());
                cx.note_round_trip(cx.now - part.admitted);
                let (sent_at, index) = (part.sent.map_or(cx.now, |sent| sent.at), claim.claim.position.index);
                self.answered = Answered { sent_at, at: cx.now, index: Some(index) };
                let first_sent = part.sent.map_or(0, |sent| sent.serial);
                cx.route(self.shard).claims.acknowledged(claim, first_sent, serial);
                vec![(part, Outcome::Saved { index })]
            }
            Ok(Answer::Refused(refusal)) => vec![(self.take(cx, at), Outcome::Refused(refusal))],
            Ok(Answer::SessionEnded { session, recovered }) => match self.session {
                Session::Open { id, .. } if id == session => {
                    let ended = recovered.map_or(Duration::ZERO, |age| self.recovered.hear(cx.now, age));
                    self.end_session(cx, ended)
                }
                // The part has since been sent under another session.
                _ => Ended::new(),
            },
            Err(Decline::Busy) if attempt == self.attempt => self.declined_as_busy(cx),
            Err(Decline::TooFewReplicas(age)) => {
                self.recovered.hear(cx.now, age);
                self.declined(cx, attempt)
            }
            _ => self.declined(cx, attempt),
        }
    }

    pub(in crate::core) fn handle_probe(
        &mut self,
        cx: &mut Context,
        (node, number): (&Address, Attempt),
        result: &Result<Answer, Decline>,
    ) {
        if let Some(flight) = self.flight.as_mut().filter(|flight| flight.way.first_stop() == node) {
            let wait = if let Ok(Answer::Backlog { wait }) = result { *wait } else { Duration::ZERO };
            flight.overdue.hear(cx, number, wait);
            self.limit.note_queue(cx.now, wait, cx.limits.push_target);
            // The followers may know what holds the push up, and a call that times out should say so.
            if self.enquiries > 0 && !cx.crowd.is_large(&cx.limits) {
                cx.ask_heirs(self.shard, 2 * cx.limits.outage);
            }
            cx.wake(Task::Window(self.shard));
        }
    }

    /// Gives up a session that ended this long ago. Parts that were first sent before its end are in doubt, and the others go again.
    fn end_session(&mut self, cx: &mut Context, ended: Duration) -> Ended {
        self.session = Session::None;
        self.new_attempt();
        for part in &mut self.parts {
            part.sent.take_if(|sent| cx.now - sent.at < ended);
        }
        let sent = self.parts.iter().take_while(|part| part.sent.is_some()).count();
        (0..sent).map(|_| (self.take(cx, 0), Outcome::InDoubt)).collect()
    }

    /// Gives up the parts that a halted shard has turned away. Only `recover` restarts such a shard, and that ends the session.
    pub(in crate::core) fn end_if_halted(&mut self, cx: &mut Context) -> Ended {
        let as_of = self.parts.front().and_then(|_| cx.halted_as_of(self.shard));
        let is_refused = |part: &Part| as_of > Some(part.admitted);
        if !self.parts.front().is_some_and(is_refused) {
            return Ended::new();
        }
        let mut ended = self.end_session(cx, Duration::ZERO);
        while self.parts.front().is_some_and(is_refused) {
            ended.push((self.take(cx, 0), Outcome::Refused(Refusal::Halted)));
        }
        ended
    }

    pub(in crate::core) fn handle_session(
        &mut self,
        cx: &mut Context,
        attempt: Attempt,
        result: Result<Answer, Decline>,
    ) -> Ended {
        let Session::Opening { key } = self.session else { return Ended::new() };
        cx.wake(Task::Window(self.shard));
        match result {
            // Each opening has its own key, so a late answer cannot bring back a session that was used before.
            Ok(Answer::Session(id)) if id.key == key => {
                self.session = Session::Open { id, next_sequence: 0 };
                self.progress(cx);
                self.new_attempt();
                Ended::new()
            }
            Ok(Answer::Refused(refusal)) if attempt == self.attempt => {
                self.new_attempt();
                (0..self.parts.len()).map(|_| (self.take(cx, 0), Outcome::Refused(refusal.clone()))).collect()
            }
            _ => self.declined(cx, attempt),
        }
    }

    /// Starts a new attempt after a pause. Only an attempt's first decline counts, since the others have the same cause.
    /// After two failed attempts, a large part is offered before it is sent again.
    fn declined(&mut self, cx: &mut Context, attempt: Attempt) -> Ended {
        if attempt == self.attempt {
            self.backoff.declined(cx, self.failures, self.waiting_since);
            if self.failures > 0 {
                self.limit_credit(cx.limits.first_credit_bytes);
            }
            self.failures += 1;
            self.progress.note_failure();
            self.new_attempt();
        }
        Ended::new()
    }

    /// The leader could not keep its grant, so the next attempt begins with an offer. If it has no room even for offers,
    /// thousands of clients are trying, so each pauses for about as long as the leader has been busy.
    fn declined_as_busy(&mut self, cx: &mut Context) -> Ended {
        let put_off = self.progress.put_off();
        let ended = self.declined(cx, self.attempt);
        let since = self.parts[0].admitted.max(*self.busy_since.get_or_insert(cx.now));
        let pause = (cx.now - since).min(cx.longest_pause()).max(cx.crowd.period(&cx.limits));
        (self.credit_bytes, self.progress) = (Some(0), put_off);
        self.backoff.prolong_to(cx.jittered(pause));
        ended
    }
}
