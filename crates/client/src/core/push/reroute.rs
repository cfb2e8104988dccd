//! Carries unanswered pushes across splits, by the rules that `crates/model` checks.
//!
//! A child has its parent's sessions as they were at the split. So a part that was sent is divided, and each share goes to
//! its owner under the old session and sequence number: either the parent had applied the whole, and all of them know it, or
//! each applies its own. An empty share is sent too, or its owner would wait for that number for ever. That holds through any
//! number of splits, since a tag always stands for the same rows of a range.
//!
//! It does not hold for a shard that has *gained* IDs, which happens only when `recover` has undone a split. There the parts that
//! were sent are in doubt, and the rest go into a new session. So is a writer's batch, as one half would use up its number.

use std::collections::BTreeMap;

use embedps_protocol::{Routing, ShardId};

use super::Pushes;
use crate::Outcome;
use crate::core::CallId;
use crate::core::context::Context;
use crate::core::window::Part;
use crate::plan::{Payload, Share, divide};

/// One owner's share of a part.
struct Moved {
    shard: ShardId,
    part: Part,
    is_in_doubt: bool,
}

impl Pushes {
    /// The windows were for the `old` routing, and are now to be for the client's.
    pub(in crate::core) fn reroute(&mut self, cx: &mut Context, old: &Routing) {
        let (new, mut moved, mut heirs) = (cx.routing().clone(), Vec::new(), Vec::new());
        for (former, hashes) in old.ranges.changed_in(&new.ranges) {
            let Some(window) = self.windows.remove(&former) else { continue };
            let inherits = |shard: &ShardId| new.ranges.of(*shard).is_some_and(|it| hashes.covers(it));
            let owners = new.ranges.shares(hashes).map(|(shard, _)| shard);
            heirs.extend(owners.filter(inherits).map(|shard| (shard, window.bequeath(shard))));
            for whole in window.drain(cx) {
                self.unlist(&whole);
                for Share { shard, batch, .. } in divide(&whole.batch.to_bytes(), hashes, &new) {
                    let part = Part { batch: Payload::Own(batch.into()), entry: None, ..whole.clone() };
                    let is_in_doubt = !inherits(&shard) && (part.sent.is_some() || part.is_numbered());
                    if !part.is_filler() || (part.sent.is_some() && !is_in_doubt) {
                        moved.push(Moved { shard, part, is_in_doubt });
                    }
                }
            }
        }
        self.windows.extend(heirs);
        moved.sort_by_key(|it| it.part.call);
        self.reroute_outcomes(old, &new, &moved);
        moved.iter_mut().for_each(|it| it.part.serial = self.list(cx, it.shard, &it.part));
        for Moved { shard, part, is_in_doubt } in moved {
            if is_in_doubt {
                self.record(cx, shard, vec![(part, Outcome::InDoubt)]);
            } else {
                self.window(shard).add(cx, part);
            }
        }
    }

    /// What a shard has answered holds for all that now own its range. Where a call has parts left too, it counts as a piece.
    fn reroute_outcomes(&mut self, old: &Routing, new: &Routing, moved: &[Moved]) {
        let has_changed =
            |(_, shard): &(CallId, ShardId), _: &mut _| old.ranges.of(*shard) != new.ranges.of(*shard);
        for ((call, shard), (_, earlier)) in self.pieces.extract_if(.., has_changed) {
            let (_, report) = self.calls.get_mut(&call).expect("a push lasts as long as its parts");
            report.shards.extend(earlier.map(|outcome| (shard, outcome)));
        }
        for Moved { shard, part, .. } in moved.iter().filter(|it| !it.part.is_filler()) {
            self.pieces.entry((part.call, *shard)).or_default().0 += 1;
        }
        for (call, (_, report)) in &mut self.calls {
            let mut outcomes = BTreeMap::new();
            report.reroute(new);
            for (shard, outcome) in std::mem::take(&mut report.shards) {
                let earlier = match self.pieces.get_mut(&(*call, shard)) {
                    Some((_, earlier)) => earlier,
                    None => outcomes.entry(shard).or_default(),
                };
                *earlier = Some(outcome.after(earlier.take()));
            }
            report.shards.extend(outcomes.into_iter().filter_map(|(shard, outcome)| Some((shard, outcome?))));
        }
    }
}
