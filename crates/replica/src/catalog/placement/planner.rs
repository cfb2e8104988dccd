//! What the catalog's leader carries from one plan to the next. None of it is needed: it saves time and copies.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use embedps_protocol::{Address, Change, ClusterMap, HashRange, NodeState, ShardId, Shortfall};

use super::children::{self, PlannedSplit};
use super::layout::Layout;
use super::search::Search;
use super::{Facts, Misfit, Zones, forecast, homes, plan, sets};

#[derive(Clone, Default)]
pub(crate) struct Planner {
    /// The active nodes, with their zones and their sizes by memory.
    members: (Vec<Address>, Zones, Vec<usize>),
    /// Their sets, which stay until the nodes change. So moves that are half done do not change the aim.
    sets: Vec<Vec<usize>>,
    plans: usize,
    has_put_off: bool,
}

impl Planner {
    /// The targets to change next. Apply them before calling again.
    pub(crate) fn plan(&mut self, map: &ClusterMap, facts: &Facts) -> Vec<Change> {
        let mut layout = self.layout(map, facts);
        self.plans += 1;
        let mut search = Search::new(&layout, self.plans);
        plan::plan(&mut layout, &mut search, map.repairs_paused);
        self.has_put_off = search.has_put_off;
        layout.changes()
    }

    /// Where the children of these splits would go, for as many as could begin at once.
    pub(crate) fn place_children(
        &mut self,
        map: &ClusterMap,
        facts: &Facts,
        splits: Vec<(ShardId, HashRange)>,
    ) -> Vec<PlannedSplit> {
        children::place(&mut self.layout(map, facts), map, splits)
    }

    /// See [`forecast::check`].
    pub(crate) fn check_split(
        &self,
        map: &ClusterMap,
        facts: &Facts,
        parts: &BTreeMap<ShardId, (HashRange, u128)>,
        has_margin: bool,
    ) -> Result<(), Misfit> {
        forecast::check(self.clone().layout(map, facts), map, parts, has_margin)
    }

    /// Whether the last plan left some groups to the next, which may thus find more to do.
    pub(crate) fn has_put_off(&self) -> bool {
        self.has_put_off
    }

    /// What would be left if all repairs and drains were carried out as far as memory and hosts allow.
    pub(crate) fn shortfall(&self, map: &ClusterMap, facts: &Facts) -> Option<Shortfall> {
        if map.nodes.values().all(|info| info.state == NodeState::Active && !info.stalled) {
            return None;
        }
        plan::shortfall(self.clone().layout(map, facts))
    }

    fn layout<'a>(&mut self, map: &'a ClusterMap, facts: &'a Facts) -> Layout<'a> {
        let mut layout = Layout::new(map, facts);
        let active = (0..layout.nodes.len()).filter(|node| layout.nodes[*node].state == NodeState::Active);
        let active = Vec::from_iter(active);
        let nodes = || active.iter().map(|node| &layout.nodes[*node]);
        let members = (
            nodes().map(|node| node.address.clone()).collect(),
            layout.zones.among(&active),
            Vec::from_iter(nodes().map(|node| node.memory_size)),
        );
        if members != self.members {
            self.sets = sets::form(&members.1, &members.2, &cliques(&layout, &active), layout.replicas());
            self.members = members;
        }
        layout
            .form_sets(self.sets.iter().map(|set| set.iter().map(|rank| active[*rank]).collect()).collect());
        if !layout.sets.is_empty() {
            layout.homes = homes::assign(&layout, &layout.sets);
        }
        layout
    }
}

/// By the nodes' ranks among the active ones. Nodes that are only about to share a shard count for less.
fn cliques(layout: &Layout, active: &[usize]) -> Vec<sets::Clique> {
    let mut counts = BTreeMap::<Vec<usize>, usize>::new();
    for shard in 0..layout.catalog() {
        let mut nodes = Vec::from_iter(layout.targets[shard].iter().flat_map(|it| active.binary_search(it)));
        nodes.sort_unstable();
        nodes.dedup();
        *counts.entry(nodes).or_default() += if layout.is_moving(shard) { 1 } else { 2 };
    }
    let mut cliques = Vec::from_iter(counts);
    cliques.sort_by_key(|(_, count)| Reverse(*count));
    cliques
}
