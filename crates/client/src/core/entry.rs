//! Chooses the *entry node* of each replica set: the one member that a client talks to for a step.
//!
//! A step touches every shard, and on a large cluster a message costs more than its rows do. So one member answers all
//! of a set's pulls, and they share their packets. It is the lately quicker of two that are drawn at random, which
//! avoids a slow node without sending every client to the same quick one.
//!
//! The step's pushes go to that member too, which has just shown that it answers, and it passes them on to their
//! leaders. That saves messages but takes two turns longer, so it is for small parts only.
//!
//! Nothing here bears on safety: any replica may be asked, and a relay is only part of the network.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{Address, ShardId, Time, WorkerMap};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::Limits;

/// Beyond this much for one node, a pull gains more from another node's core and link than it saves in packets.
const MAX_MESSAGE_BYTES: usize = 512 << 10;
/// A node whose cost is within this factor of the other's may still win, so that near equals share the load.
const COST_NOISE: f64 = 1.5;
/// After so many, a client takes itself to be alone. Others' relayed pushes come in batches, so a few prove nothing.
const LONE_PARTS: u32 = 16;

pub(super) struct EntryNodes {
    rng: Xoshiro256PlusPlus,
    map_version: Option<u64>,
    sets: Vec<Set>,
    shards: Vec<Shard>,
    /// How many parts in a row were saved with nobody else's entry between them and this client's last.
    lone_parts: u32,
    /// When the last push was made, and the smoothed time between two.
    last_push: Option<Time>,
    push_gap: Option<Duration>,
    is_quick: bool,
}

struct Set {
    members: Vec<Address>,
    /// Of the last pull, until a push has followed it.
    entry: Option<Address>,
}

#[derive(Clone, Copy, Default)]
struct Shard {
    set: usize,
    saved_index: Option<u64>,
}

/// The parts of one call that go to one node together.
pub(super) struct Message {
    pub node: Address,
    /// Their positions in the call.
    pub parts: Vec<usize>,
    pub bytes: usize,
}

impl EntryNodes {
    pub(super) fn new(seed: u64) -> Self {
        let rng = Xoshiro256PlusPlus::seed_from_u64(!seed);
        Self {
            rng,
            map_version: None,
            sets: Vec::new(),
            shards: Vec::new(),
            lone_parts: LONE_PARTS,
            last_push: None,
            push_gap: None,
            is_quick: false,
        }
    }

    /// Groups the shards by their voters. It does nothing unless the map has changed.
    pub(super) fn follow(&mut self, map: &WorkerMap) {
        if self.map_version.replace(map.version) == Some(map.version) {
            return;
        }
        self.sets.clear();
        self.shards.resize(map.shards.len(), Shard::default());
        let mut numbers = BTreeMap::new();
        for (shard, location) in self.shards.iter_mut().zip(&map.shards) {
            let mut members = location.voters.to_vec();
            members.sort_unstable();
            shard.set = *numbers.entry(members).or_insert_with_key(|members| {
                self.sets.push(Set { members: members.clone(), entry: None });
                self.sets.len() - 1
            });
        }
    }

    /// Divides a pull's parts, given with the sizes of their answers, among entry nodes. `cost` is in proportion to how
    /// long a node would take, or `None` if it should not be asked. Parts that have no such node are left out.
    pub(super) fn for_pull(
        &mut self,
        parts: impl Iterator<Item = (ShardId, usize)>,
        cost: impl FnMut(ShardId, &Address) -> Option<f64>,
    ) -> Vec<Message> {
        self.sets.iter_mut().for_each(|set| set.entry = None);
        self.divide(parts, cost)
    }

    /// The same for a push, whose parts come with their leaders. Those that are left out go straight there.
    pub(super) fn for_push(
        &mut self,
        parts: &[(ShardId, usize, Option<Address>)],
        limits: &Limits,
        cost: impl FnMut(ShardId, &Address) -> Option<f64>,
    ) -> Vec<Message> {
        // With many sets the client's own core is the limit. With few, a lone push would only take longer.
        let most_bytes = match self.sets.len() >= limits.relay_sets {
            true => limits.max_relayed_bytes,
            false if self.lone_parts >= LONE_PARTS || self.outruns_relays(limits) => return Vec::new(),
            false => limits.max_relayed_bytes / 4,
        };
        let mut messages = self.divide(parts.iter().map(|(shard, bytes, _)| (*shard, *bytes)), cost);
        self.sets.iter_mut().for_each(|set| set.entry = None);
        messages.retain(|message| {
            let mut leaders = Vec::new();
            for leader in message.parts.iter().map(|at| &parts[*at].2) {
                leaders.extend((!leaders.contains(&leader)).then_some(leader));
            }
            leaders.len() > 1 && message.bytes <= leaders.len() * most_bytes
        });
        messages
    }

    /// How long a push may take before entry nodes are left out. Among few sets they save little, and each carries a
    /// large share of all pushes, which would tip a narrow link or a busy node over.
    pub(super) fn patience(&self, limits: &Limits) -> Duration {
        if self.sets.len() >= limits.relay_sets { limits.relay_patience } else { limits.relay_patience / 5 }
    }

    /// Call it for each push. One long pause counts for little.
    pub(super) fn note_push(&mut self, now: Time, limits: &Limits) {
        let longest = self.patience(limits).mul_f64(4.0 / limits.max_unacknowledged.max(1) as f64);
        let gap = self.last_push.replace(now).map_or(longest, |last| longest.min(now - last));
        let gap = self.push_gap.map_or(gap, |usual| (usual * 7 + gap) / 8);
        // To leave a relay, a push must wait for those that are in it. So the way back has a higher bar.
        let span = self.patience(limits) * if self.is_quick { 2 } else { 1 };
        (self.push_gap, self.is_quick) =
            (Some(gap), span.div_duration_f64(gap) > limits.max_unacknowledged as f64);
    }

    /// Whether the window would fill before a relay's [patience](Self::patience) ends. Such a client gets several answers to a
    /// packet anyway, so among few sets it would wait in `push` for nothing.
    pub(super) fn outruns_relays(&self, limits: &Limits) -> bool {
        self.is_quick && self.sets.len() < limits.relay_sets
    }

    /// Takes in the index at which a push was saved, which tells whether others push too.
    pub(super) fn saved(&mut self, shard: ShardId, index: u64) {
        if let Some(before) =
            self.shards.get_mut(shard.0 as usize).and_then(|it| it.saved_index.replace(index))
        {
            self.lone_parts =
                if index.saturating_sub(before) > 1 { 0 } else { self.lone_parts.saturating_add(1) };
        }
    }

    fn divide(
        &mut self,
        parts: impl Iterator<Item = (ShardId, usize)>,
        mut cost: impl FnMut(ShardId, &Address) -> Option<f64>,
    ) -> Vec<Message> {
        let mut messages: Vec<Message> = Vec::new();
        // The latest message of each set, and of each node with how many it has.
        let (mut of_set, mut of_node) = (vec![None; self.sets.len()], BTreeMap::<_, (usize, u32)>::new());
        for (at, (shard, bytes)) in parts.enumerate() {
            let Some(&Shard { set, .. }) = self.shards.get(shard.0 as usize) else { continue };
            let fits = |number: &usize| messages[*number].bytes + bytes <= MAX_MESSAGE_BYTES;
            let mut number = of_set[set].filter(fits);
            if number.is_none() {
                let Set { members, entry } = &mut self.sets[set];
                let mut usable: Vec<_> =
                    members.iter().filter_map(|it| Some((it, cost(shard, it)?))).collect();
                if of_set[set].is_none() && usable.iter().any(|(node, _)| Some(*node) == entry.as_ref()) {
                    usable.retain(|(node, _)| Some(*node) == entry.as_ref());
                }
                // Sets overlap where nodes were left over, or have come and gone. One node then does for several.
                number = usable.iter().filter_map(|(node, _)| Some(of_node.get(*node)?.0)).find(fits);
                if number.is_none() {
                    for (node, cost) in &mut usable {
                        *cost *= f64::from(1 + of_node.get(*node).map_or(0, |(_, count)| *count));
                    }
                    let Some(node) = quicker_of_two(&mut self.rng, usable) else { continue };
                    let (latest, count) = of_node.entry(node.clone()).or_default();
                    (*latest, *count, number) = (messages.len(), *count + 1, Some(messages.len()));
                    messages.push(Message { node: node.clone(), parts: Vec::new(), bytes: 0 });
                }
                (of_set[set], *entry) = (number, number.map(|number| messages[number].node.clone()));
            }
            let message = &mut messages[number.expect("one has been found or made")];
            message.parts.push(at);
            message.bytes += bytes;
        }
        messages
    }
}

fn quicker_of_two<'a>(rng: &mut impl Rng, mut nodes: Vec<(&'a Address, f64)>) -> Option<&'a Address> {
    while nodes.len() > 2 {
        nodes.swap_remove(rng.random_range(0..nodes.len()));
    }
    let noisy = nodes.into_iter().map(|(node, cost)| (node, cost * rng.random_range(1.0..COST_NOISE)));
    noisy.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(node, _)| node)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::core::tests::map;

    fn entries(shards: u32) -> EntryNodes {
        let mut entries = EntryNodes::new(1);
        entries.follow(&map(shards));
        entries
    }

    fn parts(count: u32, bytes: usize) -> impl Iterator<Item = (ShardId, usize)> {
        (0..count).map(move |shard| (ShardId(shard), bytes))
    }

    /// Whether a push to three leaders is relayed.
    fn is_relayed(entries: &mut EntryNodes, bytes: usize, limits: &Limits) -> bool {
        let led = parts(3, bytes).zip(["a", "b", "c"]);
        let parts: Vec<_> = led.map(|((shard, bytes), node)| (shard, bytes, Some(node.into()))).collect();
        !entries.for_push(&parts, limits, |_, _| Some(1.0)).is_empty()
    }

    #[test]
    fn a_slow_member_is_never_chosen_and_the_others_share_the_steps() {
        let (mut entries, mut chosen) = (entries(6), BTreeMap::<Address, u32>::new());
        for _ in 0..300 {
            let cost = |_, node: &Address| Some(if node.as_str() == "b" { 2.0 } else { 1.0 });
            let [message] = &entries.for_pull(parts(6, 100), cost)[..] else { panic!("not one message") };
            *chosen.entry(message.node.clone()).or_default() += 1;
        }
        assert!(chosen.len() == 2 && chosen.values().all(|steps| *steps > 100), "{chosen:?}");
    }

    #[test]
    fn a_large_pull_uses_all_members() {
        let mut of_node = BTreeMap::<Address, usize>::new();
        for message in entries(30).for_pull(parts(30, MAX_MESSAGE_BYTES), |_, _| Some(1.0)) {
            *of_node.entry(message.node).or_default() += message.parts.len();
        }
        assert!(of_node.len() == 3 && of_node.values().all(|parts| (7..=13).contains(parts)), "{of_node:?}");
    }

    #[test]
    fn among_few_sets_a_client_that_pushes_every_few_milliseconds_goes_directly() {
        let (few, many) = (Limits::default(), Limits { relay_sets: 1, ..Limits::default() });
        let (mut entries, mut now) = (entries(3), Time::default());
        [5, 8].into_iter().for_each(|index| entries.saved(ShardId(0), index));
        let relayed = [(20, 100), (3, 0), (40, 2), (1, 5000), (40, 10), (20, 20)].map(|(pushes, gap_ms)| {
            for _ in 0..pushes {
                now = now + Duration::from_millis(gap_ms);
                entries.note_push(now, &few);
            }
            assert!(is_relayed(&mut entries, 100, &many));
            is_relayed(&mut entries, 100, &few)
        });
        assert_eq!(relayed, [true, true, false, false, false, true]);
    }

    #[test]
    fn small_pushes_are_relayed_unless_they_are_alone_and_larger_ones_only_among_many_sets() {
        let (few, many) = (Limits::default(), Limits { relay_sets: 1, ..Limits::default() });
        let (mut entries, most) = (entries(3), few.max_relayed_bytes);
        [5, 6].into_iter().for_each(|index| entries.saved(ShardId(0), index));
        assert!(!is_relayed(&mut entries, 100, &few) && is_relayed(&mut entries, 100, &many));
        entries.saved(ShardId(0), 8);
        assert!(is_relayed(&mut entries, 100, &few));
        assert!(!is_relayed(&mut entries, most, &few) && is_relayed(&mut entries, most, &many));
        assert!(!is_relayed(&mut entries, most + 1, &many));
    }
}
