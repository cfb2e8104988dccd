//! The addresses in `--join`, and where they lead.

use embedps_protocol::{Address, Identity};

use crate::machine::Input;
use crate::world::{Event, Pid};
use crate::{Host, World};

/// The messages of a connection and its handshake.
const HANDSHAKE_TRIPS: u32 = 6;

impl World {
    /// Makes `name` lead to these nodes, like an IP address or a service's name. It is no node's own name.
    pub fn set_alias(&mut self, name: &str, nodes: &[usize]) {
        self.aliases.insert(name.into(), nodes.to_vec());
    }

    /// Sets the node's `--join`, from its next start on.
    pub fn set_join(&mut self, node: usize, seeds: &[&str]) {
        self.joins.insert(node, seeds.iter().copied().map(Address::from).collect());
    }

    pub(crate) fn look_up(&self, seed: &Address) -> Vec<usize> {
        self.aliases.get(seed).cloned().unwrap_or_else(|| vec![self.numbers[seed]])
    }

    /// A handshake needs both ways open, and a process that runs.
    pub(crate) fn meet(&mut self, asker: Pid, seed: Address) {
        let identify = |node: usize| {
            let (here, there, machine) = (Host::Node(asker.node), Host::Node(node), &self.machines[node]);
            let is_open = !self.network.is_cut(here, there) && !self.network.is_cut(there, here);
            let process = machine.process.as_ref().filter(|process| is_open && !process.paused)?;
            Some(Identity {
                name: machine.address.clone(),
                cluster: process.node.map().map(|map| map.cluster),
            })
        };
        let nodes: Vec<_> = self.look_up(&seed).into_iter().filter_map(identify).collect();
        if !nodes.is_empty() {
            let due = self.now + HANDSHAKE_TRIPS * self.weather.delay;
            let are_most = 2 * nodes.len() > self.look_up(&seed).len();
            self.agenda.add(due, Event::Input(asker, Input::Seed(seed, nodes, are_most)));
        }
    }
}
