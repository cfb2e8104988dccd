//! Carries a large cluster's announcements and reports up a [tree](super::tree), and the answers and maps down, so that no
//! node has more links or frames for them than a few children bring.
//!
//! A node holds the notes from below for a moment, and sends them on in one frame. They are [forwarded](forwarding) unchanged,
//! and each is answered by the catalog's leader itself. So the tree can delay or lose a note, as any link can, but vouches for nobody.
//!
//! - All waits on the way up take less than one period of announcements together.
//! - A node whose announcement has no answer by the time of its next sends that one directly. So no fault in the tree lets a
//!   node be silent for over two periods, and it takes four to count as down.
//! - It also passes over the ancestor that it has used, until it hears from that one again.
//! - What is urgent never uses the tree.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::peer::Note;
use embedps_protocol::{Address, Claim, ClusterMap, Time};

use super::spreading::TreeDownlink;
use super::tree::{Place, has_tree, is_of_catalog, period};
use crate::context::{Context, Env};
use crate::group::Sender;
use crate::link::forwarding;

/// A node sends up no more often than this in a period, unless the tree is deeper.
const FRAMES_PER_PERIOD: u32 = 4;

#[derive(Default)]
pub(super) struct TreeUplink {
    /// With the map that it is for.
    place: Option<(Claim, Option<Place>)>,
    /// The newest of each kind from each node.
    held: BTreeMap<(Address, Kind), Held>,
    next_frame: Time,
    /// The ancestors that are passed over.
    suspects: BTreeSet<Address>,
    /// Whom this node's last announcement went to, until that is answered.
    unanswered_by: Option<Address>,
    /// The leader that its last announcement was for.
    last_leader: Option<Address>,
    pub(super) spreading: TreeDownlink,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Announcement,
    Report,
}

struct Held {
    since: Time,
    leader: Address,
    forward: Note,
}

impl Kind {
    fn of(note: &Note) -> Option<Self> {
        match note {
            Note::Announce(_) => Some(Self::Announcement),
            Note::Report { .. } => Some(Self::Report),
            _ => None,
        }
    }
}

impl TreeUplink {
    /// `None` while the node is in no tree.
    pub(super) fn place(&mut self, env: &Env) -> Option<&Place> {
        let map = env.map.as_ref().filter(|map| has_tree(env, map))?;
        self.place.take_if(|(claim, _)| *claim != map.claim());
        let find = || (map.claim(), Place::of(&env.address, map, env.limits.tree_fan_in));
        self.place.get_or_insert_with(find).1.as_ref()
    }

    /// Whether the last announcement went by the tree, and has no answer. That says nothing of the catalog's leader.
    pub(super) fn awaits_answer(&self) -> bool {
        self.unanswered_by.is_some()
    }

    /// At each announcement. Returns the leader if that may go by the tree. One that is new should hear everybody soon, so it is told directly.
    pub(super) fn choose_way(
        &mut self,
        cx: &mut Context,
        leader: Option<&Address>,
        is_urgent: bool,
    ) -> Option<Address> {
        let missed = self.unanswered_by.take();
        let is_known = std::mem::replace(&mut self.last_leader, leader.cloned()).as_ref() == leader;
        let ancestors = self.place(cx)?.ancestors.clone();
        // The answer to an urgent one's predecessor may still come.
        self.suspects.extend(missed.clone().filter(|_| !is_urgent));
        self.suspects.retain(|it| ancestors.contains(it));
        self.suspects.iter().for_each(|it| cx.send(it, Note::Ping));
        let leader = leader.filter(|_| is_known && missed.is_none() && !is_urgent)?;
        self.unanswered_by = Some(self.next_hop(cx).unwrap_or_else(|| leader.clone()));
        Some(leader.clone())
    }

    /// This node's own note leaves at the next [`Self::tick`], with all that it holds.
    pub(super) fn send_up(&mut self, env: &Env, leader: &Address, note: Note) {
        if let Some(kind) = Kind::of(&note) {
            let forward = forwarding::wrap(env, leader, note);
            self.held.insert(
                (env.address.clone(), kind),
                Held { since: env.now, leader: leader.clone(), forward },
            );
            self.next_frame = env.now;
        }
    }

    /// For each frame.
    pub(super) fn hear(&mut self, from: &Address, map_version: u64) {
        self.suspects.remove(from);
        self.spreading.hear(from, map_version);
    }

    /// The catalog's leader has answered by way of another node. Returns whether the last announcement had gone by the tree.
    pub(super) fn hear_answer(&mut self) -> bool {
        self.unanswered_by.take().is_some()
    }

    /// For a [`Note::Forward`] that is for another node.
    pub(super) fn pass_on(&mut self, cx: &mut Context, sender: &Sender, forward: Note) {
        let Note::Forward { from, to, note } = &forward else { return };
        let (from, to) = (from.clone(), to.clone());
        let is_listed = |map: &ClusterMap| map.nodes.contains_key(&from);
        // Nodes with different maps may each take the other for its parent.
        let may_gather = self.place(cx).is_some()
            && cx.map.as_deref().is_some_and(is_listed)
            && self.next_hop(cx).as_ref() != Some(sender.node);
        let opened = may_gather.then(|| forwarding::open(note.clone())).flatten();
        if let Some(kind) = opened.as_ref().and_then(Kind::of) {
            cx.cover("note gathered for the catalog");
            self.spreading.learn_way(cx, &from, sender.node);
            self.held.insert((from, kind), Held { since: cx.now, leader: to, forward });
        } else {
            self.spreading.send_down(cx, sender, &to, forward);
        }
    }

    /// At the catalog's leader, for each announcement.
    pub(super) fn note_way(&mut self, env: &Env, map: &ClusterMap, sender: &Sender) {
        // A member of the catalog only takes notes round a cut link.
        match sender.via.filter(|via| has_tree(env, map) && !is_of_catalog(map, via)) {
            Some(via) if map.nodes.contains_key(sender.node) => {
                self.spreading.learn_way(env, sender.node, via)
            }
            _ => self.spreading.forget_way(sender.node),
        }
    }

    /// After the node's own announcement and report.
    pub(super) fn tick(&mut self, cx: &mut Context) {
        self.spreading.tick(cx);
        if self.held.is_empty() || cx.now < self.next_frame {
            return;
        }
        let depth = self.place(cx).map_or(0, |place| place.depth);
        self.next_frame = cx.now + period(cx) / depth.max(FRAMES_PER_PERIOD);
        let hop = self.next_hop(cx);
        // After a pause of this node, they would be false signs of life.
        for Held { since, leader, forward } in std::mem::take(&mut self.held).into_values() {
            if cx.now - since < period(cx) {
                cx.send(hop.as_ref().unwrap_or(&leader), forward);
            }
        }
    }

    /// `None` for the catalog's leader itself.
    fn next_hop(&mut self, env: &Env) -> Option<Address> {
        self.place(env)?;
        let ancestors = &self.place.as_ref()?.1.as_ref()?.ancestors;
        ancestors.iter().find(|it| !self.suspects.contains(*it)).cloned()
    }
}
