//! The way down the [tree](super::gathering), which is back along the way that each node's announcement came.
//!
//! A map spreads by the version that every frame carries. So an answer waits a moment for the map that its frame has shown, and
//! a node gets as new a map with it as the catalog's leader would have shown it.
//!
//! Workers wait for a change of tables, so each node shows such a map to its children at once. If a child does not take it,
//! the node shows it to all below that child.

use std::collections::BTreeMap;

use embedps_protocol::peer::Note;
use embedps_protocol::{Address, Time};

use super::tree::period;
use crate::context::{Context, Env};
use crate::group::Sender;

/// The time between two calls on a child, and for which an answer waits for a map.
const CALL_TICKS: u64 = 4;
/// A child is passed over after so many.
const MAX_CALLS: u64 = 4;

#[derive(Default)]
pub(super) struct TreeDownlink {
    /// For each node below this one: the child through which it was last heard, and when.
    ways: BTreeMap<Address, (Address, Time)>,
    /// Answers, each with the child that it goes to.
    waiting: Vec<(Address, Note)>,
    /// The version of the map that they wait for, and the tick until which they do.
    awaited: (u64, u64),
    /// Of the last map that was spread.
    tables_version: u64,
    /// The children that have yet to show this version of the map, each with the tick of its first call.
    called: BTreeMap<Address, (u64, u64)>,
}

impl TreeDownlink {
    pub(super) fn learn_way(&mut self, env: &Env, node: &Address, child: &Address) {
        self.ways.insert(node.clone(), (child.clone(), env.now));
    }

    pub(super) fn forget_way(&mut self, node: &Address) {
        self.ways.remove(node);
    }

    /// Whether the node gets new tables through a child of this one.
    pub(super) fn reaches(&self, node: &Address) -> bool {
        self.ways.contains_key(node)
    }

    pub(super) fn hear(&mut self, from: &Address, map_version: u64) {
        if self.called.get(from).is_some_and(|(version, _)| map_version >= *version) {
            self.called.remove(from);
        }
    }

    /// A note for a node that is not below this one goes straight to it.
    pub(super) fn send_down(&mut self, cx: &mut Context, sender: &Sender, to: &Address, forward: Note) {
        match self.ways.get(to).map(|(child, _)| child).filter(|child| *child != sender.node) {
            Some(child)
                if sender.map_version > cx.map_version() && self.waiting.len() < 2 * self.ways.len() =>
            {
                if self.waiting.is_empty() {
                    self.awaited = (sender.map_version, cx.ticks + CALL_TICKS);
                }
                self.waiting.push((child.clone(), forward));
            }
            child => cx.send(child.unwrap_or(to), forward),
        }
    }

    /// After each change of the node's map.
    pub(super) fn follow_map(&mut self, cx: &mut Context) {
        let Some(map) = cx.map.clone() else { return };
        if std::mem::replace(&mut self.tables_version, map.tables.version) != map.tables.version {
            for child in std::collections::BTreeSet::from_iter(self.ways.values().map(|(child, _)| child)) {
                self.called.entry(child.clone()).or_insert((0, cx.ticks)).0 = map.version;
                cx.send(child, Note::Ping);
            }
        }
        self.release(cx);
    }

    pub(super) fn tick(&mut self, cx: &mut Context) {
        self.release(cx);
        if !cx.ticks.is_multiple_of(CALL_TICKS) {
            return;
        }
        // Announcements come a period apart, give or take their waits on the way.
        let (now, lifetime) = (cx.now, 2 * period(cx));
        self.ways.retain(|_, (_, heard)| now - *heard < lifetime);
        self.called.retain(|child, (_, first_tick)| {
            let calls = (cx.ticks - *first_tick) / CALL_TICKS;
            if calls >= MAX_CALLS {
                cx.cover("new tables go round a silent child");
                let below = self.ways.iter().filter(|(_, (way, _))| way == child);
                below.for_each(|(node, _)| cx.send(node, Note::Ping));
            } else if calls > 0 {
                cx.send(child, Note::Ping);
            }
            calls < MAX_CALLS
        });
    }

    fn release(&mut self, cx: &mut Context) {
        let (version, until_tick) = self.awaited;
        if cx.map_version() >= version || cx.ticks >= until_tick {
            self.waiting.drain(..).for_each(|(child, forward)| cx.send(&child, forward));
        }
    }
}
