//! A deletion is atomic in its shard, as any push is, unless the shard cannot take it whole.
//!
//! Then it goes in pieces, since deleting rows is how a full node gets room. One that has a number stays whole in any case,
//! because a shard counts a number once.

use embedps_protocol::{Refusal, ShardId};

use super::Pushes;
use crate::core::context::Context;
use crate::core::window::{Ended, Part};
use crate::{Outcome, PushPlan};

#[derive(PartialEq)]
pub(super) enum Cut {
    IfTooLarge,
    Now,
}

impl Pushes {
    pub(super) fn add_or_cut(&mut self, cx: &mut Context, shard: ShardId, part: Part, cut: Cut) {
        let (map, whole) = (cx.map.current.as_ref(), Part { may_be_cut: false, ..part });
        let pieces =
            map.filter(|_| !whole.is_numbered()).and_then(|map| PushPlan::pieces(map, shard, &whole.batch));
        let Some(pieces) = pieces else { return self.add(cx, shard, whole) };
        // A full node reads all of it before it refuses, and several may arrive at once.
        let max_bytes = map.and_then(|map| Some(map.max_part_bytes(map.location(shard)?) / 2));
        if cut == Cut::IfTooLarge && Some(whole.batch.len() as u64) <= max_bytes {
            return self.add(cx, shard, Part { may_be_cut: true, ..whole });
        }
        self.pieces.entry((whole.call, shard)).or_insert((1, None)).0 += pieces.len() - 1;
        self.call_of(&whole).into_iter().for_each(|(_, report)| report.is_in_pieces = true);
        for batch in pieces {
            self.add(cx, shard, Part { batch, ..whole.clone() });
        }
    }

    /// Puts its pieces in the place of a deletion that has found no room. Returns the other parts.
    pub(super) fn cut_refused(&mut self, cx: &mut Context, shard: ShardId, mut ended: Ended) -> Ended {
        let lacks_room = |(part, outcome): &mut (Part, Outcome)| {
            part.may_be_cut
                && !part.is_filler()
                && matches!(outcome, Outcome::Refused(Refusal::OutOfMemory | Refusal::TooLarge { .. }))
        };
        if let Some((whole, _)) = ended.pop_if(lacks_room) {
            let later = self.window(shard).take_unsent(cx);
            self.unlist(&whole);
            self.add_or_cut(cx, shard, Part { sent: None, entry: None, ..whole }, Cut::Now);
            for part in later {
                self.unlist(&part);
                self.add(cx, shard, part);
            }
        }
        ended
    }
}
