//! Files from before a split also hold rows that the shard has since ceded, and its members cannot vouch for those.
//!
//! So once the map shows that other shards, the *heirs*, own a part of a checkpoint's range, nothing may erase or replace the shard's
//! files until every heir has answered. If one stays silent, the files are set aside. They then wait for its word like any others,
//! and `recover` can start the heir from them. They are linked and not copied, so the replica is held up only for a moment.

use std::collections::BTreeMap;

use embedps_protocol::{HashRange, ShardId, Time};

use super::Node;
use super::remains::{Identity, identity};
use crate::erasure::{Contents, Verdict};
use crate::machine::range_in;

/// In election timeouts, after each of which the heirs are asked again.
const PATIENCE: u32 = 2;

/// By shard, for a checkpoint that is wider than the shard's range.
pub(super) type HeirChecks = BTreeMap<ShardId, HeirCheck>;

pub(super) struct HeirCheck {
    /// The checkpoint, and what the shard owned when the check began.
    subject: (Identity, HashRange),
    /// When the files are set aside. `None` once they have been, or the heirs have answered.
    due: Option<Time>,
}

impl Node {
    /// At each tick, and for each new map before a replica acts on it.
    pub(super) fn review_heirs(&mut self) {
        let Some(map) = self.cx.map.clone() else { return };
        let (mut earlier, shards) =
            (std::mem::take(&mut self.heir_checks), Vec::from_iter(self.checkpoints.keys().copied()));
        let awaited = std::mem::take(&mut self.cx.env.awaits_heirs);
        for (shard, own) in shards.into_iter().filter_map(|it| Some((it, map.ranges.of(it)?))) {
            let Some(held) = self.range_beyond(shard, own) else { continue };
            let (head, cx) = (&self.checkpoints[&shard], &mut self.cx);
            let subject = (identity(head), own);
            let known = earlier.remove(&shard).filter(|it| it.subject == subject);
            let due = known.map_or(Some(cx.now + cx.election_timeout() * PATIENCE), |it| it.due);
            let due = due.filter(|&due| {
                let (cx, entry) = (&mut self.cx, subject.0.1);
                let have_answered = self.remains.ask_heirs(cx, shard, (held, entry), false) == Verdict::Safe;
                !(have_answered || (cx.now >= due && self.keep_for_heirs(shard)))
            });
            self.cx.env.awaits_heirs.extend(due.map(|_| shard));
            self.heir_checks.insert(shard, HeirCheck { subject, due });
        }
        self.touched.extend(awaited.difference(&self.cx.env.awaits_heirs));
    }

    /// The range of the shard's checkpoint, if that reaches beyond this one.
    pub(super) fn range_beyond(&self, shard: ShardId, own: HashRange) -> Option<HashRange> {
        let held = range_in(shard, self.checkpoints.get(&shard)?, self.cx.map.as_ref()?)?;
        (held.first == own.first && held.last > own.last).then_some(held)
    }

    /// Sets the shard's files aside, and returns whether that is done.
    pub(super) fn keep_for_heirs(&mut self, shard: ShardId) -> bool {
        let Some(ours) = self.checkpoints.get(&shard).map(identity) else { return true };
        if self.cx.asides.iter().any(|(_, it)| it.files.head.as_ref().map(identity) == Some(ours)) {
            return true;
        }
        if self.is_reading_end(shard) {
            return false;
        }
        let contents = Contents::of_checkpoint(&self.checkpoints[&shard]);
        // An earlier checkpoint may have the same pushes.
        let is_kept = self.cx.asides.has_kept(shard, &contents);
        if !is_kept {
            self.cx.cover("files are set aside for an heir");
            let has_log = self.cx.given_up.has_record(shard)
                || self.replicas.get(&shard).is_some_and(|it| it.has_place() && it.is_durable());
            self.keep_files(shard, has_log, vec![contents]);
        }
        is_kept
    }
}
