//! Nothing is shown to a client that the loss of a minority of the replicas could take back.
//!
//! Whatever is committed is on a majority of the voters, and that is enough, but for three voters of five after `recover`.
//! Two of those commit and apply an entry, and they must, or the changes of members behind it would never let the group regrow.
//! So there an answer waits until all three have the last change that it may reflect. The promotion of a fourth voter takes
//! three as well, and so settles all before it. Fewer than three voters let no change in.

use embedps_protocol::Decline;

use super::Replica;
use crate::context::Context;

impl Replica {
    /// Declines if the last change may not be shown, and a voter is missed that would have to take it.
    pub(super) fn check_showing(&self, cx: &Context) -> Result<(), Decline> {
        if !self.view(cx).may_show(self.machine.last_visible()) && self.view(cx).has_too_few_replicas() {
            return Err(Decline::TooFewReplicas(self.history_age(cx)));
        }
        Ok(())
    }

    /// Answers the pulls whose rows have waited for the third voter, or declines them.
    pub(super) fn release_withheld(&mut self, cx: &mut Context) {
        while let Some((index, since)) = self.pulls.oldest_withheld()
            && let may_show = self.view(cx).may_show(index)
            && (may_show || cx.now - since >= cx.election_timeout())
        {
            let (asker, answer) = self.pulls.release().expect("just seen");
            if may_show {
                self.respond(cx, asker, Ok(answer));
            } else {
                self.decline_pull(cx, asker, Decline::Behind);
            }
        }
    }
}
