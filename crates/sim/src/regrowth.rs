//! Old disks from just after `recover`, when a minority of a group's replicas were all its voters.

use embedps_protocol::ShardId;

use crate::dice::ms;
use crate::fault_model::{FaultModel, Harm};
use crate::{DiskHealth, World};

impl World {
    /// Lets the recovered groups grow, and then brings back disks from before, cut off from the rest.
    pub(crate) fn bring_back_early_disks(&mut self) {
        let is_alone = |node: &usize| {
            let mut metas = self.machines[*node].disk.image.logs.values().flat_map(|log| &log.meta);
            metas.any(|meta| meta.members.voters.len() == 1 && meta.members.is_voter(meta.id))
        };
        let lone: Vec<_> = self.running().into_iter().filter(is_alone).collect();
        if lone.is_empty() || self.plan.settings.replicas == 1 {
            return;
        }
        let node = self.dice.pick(&lone);
        match (self.dice.below(2), self.plan.settings.replicas) {
            (0, _) => self.reboot_on_present_disks(&[node], "disaster: disk from when it was alone"),
            (_, 3) => self.leave_a_mark_at_the_promotion(node),
            _ => self.bring_back_the_first_two(node),
        }
    }

    fn reboot_on_present_disks(&mut self, nodes: &[usize], name: &'static str) {
        let images: Vec<_> = nodes.iter().map(|node| self.snapshot(*node)).collect();
        self.regrow();
        self.count(name);
        for (node, image) in nodes.iter().zip(images) {
            self.roll_back(*node, image);
            self.power_off(*node);
        }
        self.cut_off(nodes, |world| nodes.iter().for_each(|node| world.start(*node)));
    }

    fn bring_back_the_first_two(&mut self, node: usize) {
        let Some(shard) = self.alone_in(node) else { return };
        self.run_until(ms(5000), |world| world.voters(shard).len() > 1);
        // For both disks to learn that the promotion is committed.
        self.run_for(ms(15));
        let pair = self.voters(shard);
        if pair.len() == 2 {
            self.reboot_on_present_disks(&pair, "disaster: disks from when they were two");
        }
    }

    /// The node dies when it has synced its last group's first promotion, but not that this is committed.
    fn leave_a_mark_at_the_promotion(&mut self, node: usize) {
        let has_company = self.run_until(ms(5000), |world| world.alone_in(node).is_none());
        if !has_company || !FaultModel::default().admit(self, &[node], &[Harm::Reboot]) {
            return;
        }
        self.set_disk(node, DiskHealth::Hung);
        let left = self.move_away(node);
        self.set_disk(node, DiskHealth::Sound);
        self.start(node);
        self.regrow();
        self.count("disaster: stale mark from its first promotion");
        self.cut_off(&[node], |world| world.move_back(node, &left));
    }

    /// A group of which the node is the only voter.
    fn alone_in(&self, node: usize) -> Option<ShardId> {
        let mut groups = self.shards().into_iter().chain([ShardId::CATALOG]);
        groups.find(|group| self.voters(*group) == [node])
    }

    fn regrow(&mut self) {
        self.settle();
        self.await_service(&self.shards());
        self.settle();
    }

    fn cut_off(&mut self, nodes: &[usize], start: impl FnOnce(&mut Self)) {
        let cut = self.isolate(nodes);
        start(self);
        let outage = self.dice.span(ms(100)..=ms(5000));
        self.run_for(outage);
        self.mend(cut);
    }
}
