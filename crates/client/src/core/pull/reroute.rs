//! Divides a part of a pull whose shard no longer owns the range that its keys were chosen for.
//!
//! The caller keeps its layout, and [joins](crate::PullPlan::mend) the pieces. A child holds all that its parent had
//! acknowledged, so a piece needs only the claims of its own shard.

use super::Pulls;
use super::part::Part;
use crate::core::context::{Context, Task};
use crate::core::slices::Slices;
use crate::plan::{Share, divide, wanted_rows};

impl Pulls {
    /// A canary just ends. What a part had got in slices is asked for again.
    pub(super) fn reroute(&mut self, cx: &mut Context, serial: u64) {
        let Some(whole) = self.remove(cx, serial) else { return };
        let Some(call) = whole.call.and_then(|call| self.calls.get_mut(&call)) else { return };
        call.serials.retain(|it| *it != serial);
        let shares = divide(&whole.all_keys, whole.piece.unwrap_or(whole.range), cx.routing());
        // A pull without keys is for the claims of the whole range.
        let is_wanted = |share: &Share| !share.batch.is_empty() || whole.all_keys.is_empty();
        for Share { shard, hashes, batch } in shares.into_iter().filter(is_wanted) {
            let answer_bytes = wanted_rows(&batch, &call.tables).map(|(_, bytes)| bytes).sum();
            let mut part = Part {
                shard,
                range: cx.routing().ranges.of(shard).expect("it has a share"),
                piece: Some(hashes),
                all_keys: batch.into(),
                claims: cx.route(shard).claims.list(),
                ..whole.clone()
            };
            part.slices = Slices::of(part.all_keys.clone(), answer_bytes);
            part.begin_next_slice(whole.started);
            part.slice_if_large(&call.tables);
            let serial = cx.serial();
            self.parts.insert(serial, part);
            call.serials.push(serial);
            cx.wake(Task::Pull(serial));
        }
    }
}
