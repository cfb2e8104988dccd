//! Lets a pull go ahead of the large push that was made just before it.
//!
//! A training loop pushes, and at once pulls for its next step. Only the pull holds the worker up, yet it would queue
//! behind megabytes of gradients: on the worker's core, on its link and at each node. A worker that has fallen behind
//! would then stay behind. So a large push lingers for a moment, and if a pull begins meanwhile, it waits for that and
//! travels while the worker computes.
//!
//! To the rest of the client this is only a delay in the network, and pushes keep their order.

use std::time::Duration;

use embedps_protocol::{Op, Time};

use super::{CallId, Output};

/// A push lingers for about as long as it takes to send on a fast network. A smaller one than this does not.
const BYTES_PER_MS: usize = 1 << 20;
const MAX_LINGER: Duration = Duration::from_millis(5);
/// It waits for a pull at most so many times as long, which is well before it would count as late.
const LINGERS_PER_PULL: u32 = 20;

#[derive(Default)]
pub(super) struct Precedence {
    held: Option<Held>,
    /// The requests of an earlier push, which leave at the next poll.
    released: Vec<Output>,
}

struct Held {
    sends: Vec<Output>,
    linger: Duration,
    until: Time,
    pull: Option<CallId>,
}

impl Precedence {
    /// Before the push's requests are made. An earlier push waits no longer.
    pub(super) fn push_began(&mut self, now: Time, bytes: usize) {
        self.release();
        let linger = Duration::from_millis((bytes / BYTES_PER_MS) as u64).min(MAX_LINGER);
        self.held =
            (!linger.is_zero()).then(|| Held { sends: Vec::new(), linger, until: now + linger, pull: None });
    }

    pub(super) fn pull_began(&mut self, now: Time, call: CallId) {
        if let Some(held) = self.held.as_mut().filter(|held| held.pull.is_none()) {
            (held.pull, held.until) = (Some(call), now + held.linger * LINGERS_PER_PULL);
        }
    }

    /// Takes the pushes that must wait out of `outputs`, or puts back those that have waited enough.
    pub(super) fn filter(&mut self, now: Time, outputs: &mut Vec<Output>) {
        if let Some(held) = &mut self.held {
            held.sends.extend(outputs.extract_if(.., |output| is_push(output)));
            let has_ended = |it: &Output| matches!(it, Output::Pulled(call, _) if held.pull == Some(*call));
            if now >= held.until || outputs.iter().any(has_ended) {
                self.release();
            }
        }
        outputs.splice(..0, self.released.drain(..));
    }

    pub(super) fn release(&mut self) {
        self.released.extend(self.held.take().into_iter().flat_map(|held| held.sends));
    }

    pub(super) fn deadline(&self) -> Option<Time> {
        self.held.as_ref().map(|held| held.until)
    }
}

fn is_push(output: &Output) -> bool {
    matches!(output, Output::Send(_, request) if matches!(request.op, Op::Push { .. } | Op::Offer { .. }))
}
