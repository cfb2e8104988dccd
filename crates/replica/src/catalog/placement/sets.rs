//! Divides the nodes into replica sets that share no node, keeping together those that already share shards.
//!
//! Each node then has the fewest partners, the fewest combinations of failures stop a shard, and a client reaches all
//! shards through one node of each set. There are as many sets as can each be spread over hosts and zones as well as
//! any. Nodes of one size go together, and those that are left over join a set as its *spares*.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::Zones;

/// Beyond this mean, a zone is too small to hold a replica of every shard, and sets are formed without it.
const MAX_SPARES: usize = 16;

/// Nodes that hold shards together, and how much.
pub(super) type Clique = (Vec<usize>, usize);

/// The cliques come strongest first, and the sets largest first. Each set lists its nodes zone after zone, and host after host.
pub(super) fn form(zones: &Zones, sizes: &[usize], cliques: &[Clique], replicas: usize) -> Vec<Vec<usize>> {
    let mut division = Division::new(zones, sizes, cliques, replicas);
    division.form_sets(true);
    // A set holds only as much as its smallest node, so a few nodes of unlike sizes are of more use as spares.
    if division.sets.is_empty() || division.free.len() > 2 * (replicas - 1) {
        division.form_sets(false);
    }
    while division.free.len() > (division.sets.len() * MAX_SPARES).max(replicas) {
        division.ideal = zones.spread(&division.free, replicas);
        division.form_sets(false);
    }
    division.add_spares();
    let mut sets = division.sets;
    sets.iter_mut().for_each(|set| set.sort_by_key(|node| (zones.zone[*node], zones.host[*node], *node)));
    sets.sort_by_key(|set| (Reverse(set.len()), set[0]));
    sets
}

struct Division<'a> {
    zones: &'a Zones,
    sizes: &'a [usize],
    cliques: &'a [Clique],
    /// Of each node, strongest first.
    cliques_of: Vec<Vec<usize>>,
    replicas: usize,
    /// Every set must be spread as well as these.
    ideal: Vec<usize>,
    sets: Vec<Vec<usize>>,
    set_of: Vec<Option<usize>>,
    free: Vec<usize>,
}

impl<'a> Division<'a> {
    fn new(zones: &'a Zones, sizes: &'a [usize], cliques: &'a [Clique], replicas: usize) -> Self {
        let (free, mut cliques_of) = (Vec::from_iter(0..sizes.len()), vec![Vec::new(); sizes.len()]);
        for (number, (nodes, _)) in cliques.iter().enumerate() {
            nodes.iter().for_each(|node| cliques_of[*node].push(number));
        }
        let (ideal, set_of) = (zones.spread(&free, replicas), vec![None; sizes.len()]);
        Self { zones, sizes, cliques, cliques_of, replicas, ideal, sets: Vec::new(), set_of, free }
    }

    /// Keeps the cliques that are whole, completes the others, and then begins new sets.
    fn form_sets(&mut self, of_one_size: bool) {
        let size_of = |node: &usize| of_one_size.then(|| self.sizes[*node]);
        let mut sizes: BTreeSet<_> = self.free.iter().map(size_of).collect();
        for (nodes, _) in self.cliques.iter().filter(|(nodes, _)| nodes.len() == self.replicas) {
            if nodes.iter().all(|node| self.set_of[*node].is_none() && size_of(node) == size_of(&nodes[0]))
                && self.zones.crowding(nodes) <= self.zones.crowding(&self.ideal)
            {
                nodes.iter().for_each(|node| self.set_of[*node] = Some(self.sets.len()));
                self.sets.push(nodes.clone());
            }
        }
        self.free.retain(|node| self.set_of[*node].is_none());
        for least_free in (1..self.replicas).rev() {
            for (nodes, _) in self.cliques {
                let free = Vec::from_iter(nodes.iter().filter(|node| self.set_of[**node].is_none()));
                if free.len() >= least_free
                    && let size = of_one_size.then(|| self.sizes[*free[0]])
                    && sizes.contains(&size)
                    && !self.complete(nodes, size)
                {
                    sizes.remove(&size);
                }
            }
        }
        for size in sizes {
            while self.complete(&[], size) {}
        }
    }

    /// Forms one more set, of nodes of that size and with as much of the clique as can be. Says whether it could.
    fn complete(&mut self, clique: &[usize], size: Option<usize>) -> bool {
        let mut free = self.free.clone();
        free.retain(|node| size.is_none_or(|size| self.sizes[*node] == size));
        if free.len() < self.replicas {
            return false;
        }
        let (zones, mut set, mut loans) = (self.zones, Vec::new(), Vec::new());
        let (mut in_zone, mut on_host) = (vec![0; self.sizes.len()], vec![0; self.sizes.len()]);
        for node in &free {
            in_zone[zones.zone[*node]] += 1;
            on_host[zones.host[*node]] += 1;
        }
        for at in 0..self.replicas {
            let allowed = zones.neighbours(self.ideal[at], self.ideal[..at].iter().copied());
            let suits = |node: &usize| zones.neighbours(*node, set.iter().copied()) <= allowed;
            // Taking from the largest zones and hosts keeps as many of them as can be for the later sets.
            let best = free.iter().copied().filter(suits).max_by_key(|node| {
                let (zone, host) = (zones.zone[*node], zones.host[*node]);
                (clique.contains(node), self.looseness(*node), in_zone[zone], on_host[host], *node)
            });
            let (used, joining) = match best {
                Some(node) => (node, node),
                None => {
                    let Some(loan) = self.find_loan(clique, &free, suits) else {
                        loans.into_iter().rev().for_each(|(stand_in, lent)| self.exchange(lent, stand_in));
                        self.free.iter().for_each(|node| self.set_of[*node] = None);
                        return false;
                    };
                    self.exchange(loan.0, loan.1);
                    loans.push(loan);
                    loan
                }
            };
            free.retain(|node| *node != used);
            self.set_of[joining] = Some(self.sets.len());
            set.push(joining);
        }
        self.free.retain(|node| self.set_of[*node].is_none());
        self.sets.push(set);
        true
    }

    /// It is greatest for an empty node, and then for one that has no free partner to part from.
    fn looseness(&self, node: usize) -> (bool, usize) {
        let Some(&clique) = self.cliques_of[node].first() else { return (true, usize::MAX) };
        (self.cliques[clique].0.iter().all(|it| *it == node || self.set_of[*it].is_some()), clique)
    }

    /// A free node that can take the place of one that suits the new set, and that one. So nodes that all came in one
    /// zone, or on one host, still make more sets.
    fn find_loan(
        &self,
        clique: &[usize],
        free: &[usize],
        suits: impl Fn(&usize) -> bool,
    ) -> Option<(usize, usize)> {
        let samples = self.zones.spread(free, self.replicas);
        clique.iter().chain(self.sets.iter().rev().flatten()).copied().filter(suits).find_map(|lent| {
            let rest = self.sets.get(self.set_of[lent]?)?.iter().copied().filter(|node| *node != lent);
            let can_stand_in = |node: &usize| {
                self.sizes[*node] == self.sizes[lent]
                    && self.zones.neighbours(*node, rest.clone()) <= self.zones.neighbours(lent, rest.clone())
            };
            samples.iter().copied().find(can_stand_in)?;
            let partners = Vec::from_iter(rest.clone());
            let stand_ins = free.iter().copied().filter(can_stand_in);
            Some((stand_ins.max_by_key(|node| (self.ties(*node, &partners), self.looseness(*node)))?, lent))
        })
    }

    fn exchange(&mut self, joining: usize, leaving: usize) {
        self.set_of[joining] = self.set_of[leaving].take();
        let set = self.set_of[joining].map_or(&mut [][..], |set| &mut self.sets[set]);
        set.iter_mut().filter(|node| **node == leaving).for_each(|node| *node = joining);
    }

    /// How much the node holds together with these.
    fn ties(&self, node: usize, others: &[usize]) -> usize {
        let cliques = self.cliques_of[node].iter().map(|clique| &self.cliques[*clique]);
        cliques.map(|(nodes, count)| count * nodes.iter().filter(|it| others.contains(it)).count()).sum()
    }

    /// Spares stay with the set that they share most with. The others go to the smallest sets, and those of different
    /// zones go together, since each can only relieve its own.
    fn add_spares(&mut self) {
        let (zones, mut free) = (self.zones, std::mem::take(&mut self.free));
        let are_few =
            free.len() < self.replicas && zones.crowding(&free) <= zones.crowding(&self.ideal).max(1);
        while let Some(&first) = free.iter().find(|it| self.closest_set(&[**it]).is_some()).or(free.first()) {
            let clique = self.cliques_of[first].first().map_or(&[][..], |clique| &self.cliques[*clique].0);
            let (mut party, is_open) = (vec![first], self.closest_set(&[first]).is_none());
            for &node in clique.iter().filter(|node| self.set_of[**node].is_none()).chain(&free) {
                let is_apart = is_open && zones.neighbours(node, party.iter().copied()) == 0;
                if (is_apart || are_few) && !party.contains(&node) && party.len() < MAX_SPARES {
                    party.push(node);
                }
            }
            let crowding = |set: &usize| zones.crowding(&[&self.sets[*set][..], &party].concat());
            let smallest = self.sets.iter().map(Vec::len).min();
            let smallest = (0..self.sets.len()).filter(|set| Some(self.sets[*set].len()) == smallest);
            let Some(set) =
                self.closest_set(&party).or_else(|| smallest.take(MAX_SPARES).min_by_key(crowding))
            else {
                return;
            };
            party.iter().for_each(|node| self.set_of[*node] = Some(set));
            free.retain(|node| self.set_of[*node].is_none());
            self.sets[set].extend(party);
        }
    }

    /// Of the sets that may grow, the one that shares most with these nodes.
    fn closest_set(&self, nodes: &[usize]) -> Option<usize> {
        let partners = nodes.iter().flat_map(|it| &self.cliques_of[*it]).flat_map(|it| &self.cliques[*it].0);
        let sets =
            partners.filter_map(|it| self.set_of[*it]).filter(|it| self.sets[*it].len() < 2 * MAX_SPARES);
        sets.max_by_key(|set| nodes.iter().map(|node| self.ties(*node, &self.sets[*set])).sum::<usize>())
    }
}
