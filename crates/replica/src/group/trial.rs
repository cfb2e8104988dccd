//! Prototypes of two ways to fewer disk bytes, chosen by `EMBEDPS_TRY`. Neither survives a restart.
//!
//! - `majority`: the third replica leaves payloads out of its log, and confirms only what is committed without it.
//!   When another voter falls silent it writes a checkpoint at full speed, and counts from then on.
//! - `turns`: a replica writes one checkpoint in three, and lets go of its log as if it had written all.
//! - `rarer`: the log may be three times as long.

use std::sync::LazyLock;

use embedps_protocol::ShardId;

use super::Replica;
use crate::context::Context;

pub(crate) static TRY: LazyLock<String> = LazyLock::new(|| std::env::var("EMBEDPS_TRY").unwrap_or_default());

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Logging {
    Whole,
    Skipping,
    /// Until a checkpoint covers this index.
    Owing(u64),
}

impl Replica {
    pub(super) fn choose_logging(&mut self, cx: &mut Context) {
        let others = self.state.members.voters.iter().filter(|voter| voter.id != self.meta.id);
        let heard = others.filter_map(|voter| self.peers.get(voter.id));
        let may_skip = *TRY == "majority"
            && self.shard != ShardId::CATALOG
            && self.leader.is_none()
            && self.applied > 50
            && self.target(cx).get(2) == Some(&cx.address)
            && heard.filter(|peer| peer.heard_within(cx.election_timeout(), cx.now)).count() == 2;
        match self.logging {
            Logging::Whole if may_skip => self.logging = Logging::Skipping,
            Logging::Skipping if !may_skip => {
                self.logging = Logging::Owing(self.applied);
                let entries = Vec::from_iter(self.log().cached_after(self.applied).cloned());
                entries.into_iter().for_each(|entry| self.write_entry(cx, entry));
                self.begin_checkpoint(cx, false);
            }
            Logging::Owing(index) if self.checkpoints.covered() >= index => self.logging = Logging::Whole,
            _ => {}
        }
    }

    pub(super) fn skips_checkpoint(&self, cx: &Context) -> bool {
        let place = self.target(cx).iter().position(|node| *node == cx.address).unwrap_or(0);
        *TRY == "turns" && self.shard != ShardId::CATALOG && (self.checkpoints.count() + place as u64) % 3 > 0
    }
}
