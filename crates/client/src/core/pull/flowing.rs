//! On a slow link one message can take longer than a default timeout. While its bytes keep coming or going, that is progress.
//!
//! It counts only for the calls that the message belongs to or lies ahead of. So others' traffic keeps no call waiting for ever.

use embedps_protocol::Address;

use super::Pulls;
use super::part::Part;
use crate::core::context::Context;
use crate::core::{CallId, Flow};

/// A part that has lost more copies than this gets nowhere, however many bytes flow.
const MAX_LOST_COPIES: u32 = 3;

impl Pulls {
    /// `unread_push` is the oldest push that the node has yet to read.
    pub(in crate::core) fn note_flow(
        &mut self,
        cx: &Context,
        node: &Address,
        flow: Flow,
        unread_push: Option<CallId>,
    ) {
        let arriving = self.arriving.get(node).filter(|_| flow.is_arriving);
        let is_sent_there = |(_, part): &(&u64, &Part)| {
            part.lost_copies <= MAX_LOST_COPIES && part.copies.iter().any(|copy| copy.node == *node)
        };
        for (id, call) in &mut self.calls {
            let parts = call.serials.iter().filter_map(|serial| self.parts.get_key_value(serial));
            let parts = Vec::from_iter(parts.filter(is_sent_there));
            let key_bytes: usize = parts.iter().map(|(_, part)| part.keys.len()).sum();
            let is_moving = |(serial, part): &(&u64, &Part)| {
                let may_be_leaving = cx.now - part.started < Flow::longest_crossing(key_bytes)
                    || unread_push.is_some_and(|push| push < *id);
                arriving.is_some_and(|first| first <= *serial) || (flow.is_leaving && may_be_leaving)
            };
            if parts.iter().any(is_moving) {
                call.served_at = cx.now;
            }
        }
    }

    /// The node's rows for this part have begun to arrive, or with `None` a whole response has.
    pub(in crate::core) fn note_arriving(&mut self, node: &Address, serial: Option<u64>) {
        match serial {
            Some(serial) => _ = self.arriving.insert(node.clone(), serial),
            None => _ = self.arriving.remove(node),
        }
    }
}
