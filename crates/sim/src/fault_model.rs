//! Which faults the cluster promises to survive with no operator. The nemesis deals no others.
//!
//! Any number of nodes may be paused, cut off, or left with a full or hung disk. With disk durability any
//! number may also crash or lose power. Beyond that, each group, the catalog too, must at all times keep to
//! four rules:
//!
//! 1. Only a minority of its voters have lost data and are not yet replaced or recovered. In memory mode every
//!    end of a process loses a shard's data, except an orderly stop that is not cut short.
//! 2. While a voter's replica is lost, no other voter has to prove its disk current. That would take the word
//!    of the lost one.
//! 3. No disk goes back to a time when its replica was the group's only voter. It would know of nobody to ask.
//!    With more than one replica a shard that time comes only after `recover`, so `regrowth` deals this fault.
//! 4. Those back at stale marks are no majority of the voters of that time, even if some have been removed since.
//!    Together they could not tell their return from a crash, after which any majority serves.
//!
//! Replicas learn of a change of members at different times, so the rules must hold for the voters of every
//! membership that a present member still goes by, and for every learner that may just have been promoted. They must
//! also hold without a voter that has been given up, whose removal may be in a log already.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::{Durability, Member, Membership, Phase, ReplicaId, ReplicaReport, ShardId};
use embedps_replica::disk::Trust;

use crate::{Image, World};

/// How a replica stands, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Standing {
    Sound,
    /// It has all its data, and no mark to prove it.
    Unproven,
    RolledBack,
    /// Gone, or damaged so that it may have to be replaced.
    Lost,
}

/// What a fault does to the replicas on a node. All but `Damage` end its process.
#[derive(Clone, Copy)]
pub(crate) enum Harm<'a> {
    Stop,
    Crash,
    Reboot,
    Rollback(&'a Image),
    Damage(ShardId),
    Loss,
}

/// Remembers the harm that cannot be seen by looking at a machine.
#[derive(Default)]
pub(crate) struct FaultModel {
    hurt: BTreeMap<ReplicaId, Standing>,
    /// Those that came back to a stale mark, and have not been repaired.
    stale: BTreeSet<ReplicaId>,
}

impl FaultModel {
    /// Whether the nodes may all suffer these harms now. If so, takes it that they do.
    pub(crate) fn admit(&mut self, world: &World, victims: &[usize], harms: &[Harm<'_>]) -> bool {
        let mut hurt = Vec::new();
        for shard in groups(world) {
            let replicas: Vec<_> = (0..world.machines.len()).map(|node| world.replica(node, shard)).collect();
            let views = views(world, shard, &replicas);
            let voters = views.iter().map(|view| view.voters.len()).min().unwrap_or(0);
            let voters = voters.min(voters_after_removal(world, shard, &views));
            let members: BTreeMap<_, _> =
                views.iter().flat_map(Membership::members).map(|it| (it.id, it)).collect();
            let (mut standings, mut harmed_learners, mut is_worse) = (Vec::new(), 0, false);
            for member in members.values() {
                let node = world.numbers[&member.node];
                let before = self.standing(world, shard, member, replicas[node].as_ref());
                let harms = harms.iter().filter(|_| victims.contains(&node));
                let dealt = harms.map(|harm| harm.leaves(world, node, shard, member.id)).max();
                let after = dealt.map_or(before, |dealt| dealt.max(before));
                hurt.extend(dealt.filter(|dealt| *dealt >= Standing::RolledBack).map(|_| (member.id, after)));
                let is_voter = views.iter().any(|view| view.is_voter(member.id));
                if is_voter || world.referee.confirmers.contains(&member.id) {
                    is_worse |= dealt.is_some_and(|dealt| dealt > Standing::Sound);
                    standings.push(after);
                    harmed_learners += usize::from(!is_voter && after >= Standing::RolledBack);
                }
            }
            let count = |wanted: &[Standing]| standings.iter().filter(|it| wanted.contains(it)).count();
            let harmed = count(&[Standing::RolledBack, Standing::Lost]);
            let is_minority = (0..=harmed_learners).all(|promoted| {
                2 * (harmed - harmed_learners + promoted) < (voters + promoted).min(world.group_size(shard))
            });
            let can_prove =
                count(&[Standing::Lost]) == 0 || count(&[Standing::Unproven, Standing::RolledBack]) == 0;
            // With no view at all, every member is down: only a reboot is sure to be harmless.
            let is_blind = views.is_empty()
                && harms.iter().any(|harm| !matches!(harm, Harm::Stop | Harm::Crash | Harm::Reboot));
            let forgets_the_others = harms.iter().any(|harm| {
                matches!(harm, Harm::Rollback(image) if image.meta(shard).is_some_and(|meta| meta.members.voters.len() == 1))
            });
            if is_blind || forgets_the_others || (is_worse && !(is_minority && can_prove)) {
                return false;
            }
        }
        self.hurt.extend(hurt);
        true
    }

    /// Rule 4, for a node that is to come back to this disk and its mark.
    pub(crate) fn admits_stale_mark(&self, world: &World, image: &Image) -> bool {
        groups(world).all(|shard| {
            let Some(meta) = image.meta(shard) else { return true };
            let is_stale = |voter: &&Member| {
                let node = world.numbers[&voter.node];
                let is_sound =
                    world.standing(shard, voter, world.replica(node, shard).as_ref()) == Standing::Sound;
                let theirs = world.machines[node].disk.image.meta(shard);
                let is_exposed = theirs.is_some_and(|it| it.lives.of(voter.id) < meta.lives.of(voter.id));
                voter.id == meta.id || (self.stale.contains(&voter.id) && is_sound && !is_exposed)
            };
            2 * meta.members.voters.iter().filter(is_stale).count() <= meta.members.voters.len()
        })
    }

    pub(crate) fn note_stale_mark(&mut self, world: &World, image: &Image) {
        self.stale.extend(groups(world).filter_map(|shard| Some(image.meta(shard)?.id)));
    }

    fn standing(
        &mut self,
        world: &World,
        shard: ShardId,
        member: &Member,
        on_node: Option<&ReplicaReport>,
    ) -> Standing {
        let seen = world.standing(shard, member, on_node);
        let image = &world.machines[world.numbers[&member.node]].disk.image;
        let is_repaired = |hurt: &Standing| {
            let is_durable = *hurt == Standing::RolledBack || image.checkpoints.contains_key(&shard);
            seen == Standing::Sound && is_durable && on_node.is_some_and(|replica| replica.fresh)
        };
        if self.hurt.get(&member.id).is_some_and(is_repaired) {
            self.hurt.remove(&member.id);
            self.stale.remove(&member.id);
        }
        self.hurt.get(&member.id).map_or(seen, |hurt| seen.max(*hurt))
    }
}

impl Harm<'_> {
    fn leaves(self, world: &World, node: usize, shard: ShardId, id: ReplicaId) -> Standing {
        let (machine, is_on_disk) = (&world.machines[node], world.is_on_disk(shard));
        let is_saved = machine.process.is_none() && machine.disk.image.holds(shard, id);
        match self {
            Self::Stop => Standing::Sound,
            Self::Damage(damaged) if damaged != shard => Standing::Sound,
            Self::Crash | Self::Reboot if !is_on_disk && !is_saved => Standing::Lost,
            Self::Crash => Standing::Sound,
            Self::Reboot => Standing::Unproven,
            Self::Rollback(image) if image.holds(shard, id) => Standing::RolledBack,
            Self::Rollback(_) | Self::Damage(_) | Self::Loss => Standing::Lost,
        }
    }
}

/// A child counts from its first replica on, since it may come to own a range at any moment.
pub(crate) fn groups(world: &World) -> impl Iterator<Item = ShardId> + use<> {
    let exists = |child: &ShardId| {
        (0..world.machines.len()).any(|node| {
            world.machines[node].disk.image.meta(*child).is_some() || world.replica(node, *child).is_some()
        })
    };
    let children = Vec::from_iter(world.ranges().pending().map(|(child, ..)| child).filter(exists));
    world.shards().into_iter().chain(children).chain([ShardId::CATALOG])
}

/// How many voters a removal leaves that no member has heard the end of, or that a leader may propose at any moment.
fn voters_after_removal(world: &World, shard: ShardId, views: &[Membership]) -> usize {
    let Some(newest) = views.iter().max_by_key(|view| view.index) else { return 0 };
    let maps = || world.machines.iter().filter_map(|machine| machine.process.as_ref()?.node.map());
    let is_given_up =
        |voter: &Member| maps().any(|map| map.nodes.get(&voter.node).is_some_and(|info| info.is_given_up()));
    let may_shrink = newest.voters.len() >= world.group_size(shard) && newest.voters.iter().any(is_given_up);
    let proposed = world.referee.proposed_voters.get(&shard).filter(|(index, _)| *index > newest.index);
    (newest.voters.len() - usize::from(may_shrink)).min(proposed.map_or(usize::MAX, |(_, voters)| *voters))
}

/// The group's newest membership, and those that its members go by, whether they run or not.
fn views(world: &World, shard: ShardId, replicas: &[Option<ReplicaReport>]) -> Vec<Membership> {
    let running = replicas.iter().flatten().map(|replica| (replica.id, &replica.members));
    let stored = world.machines.iter().filter_map(|machine| machine.disk.image.meta(shard));
    let known: Vec<_> = running.chain(stored.map(|meta| (meta.id, &meta.members))).collect();
    let Some(newest) = known.iter().map(|(_, members)| *members).max_by_key(|members| members.index) else {
        return Vec::new();
    };
    let held = known.iter().filter(|(id, view)| newest.contains(*id) && !view.voters.is_empty());
    let mut seen = BTreeSet::new();
    held.map(|(_, view)| *view).chain([newest]).filter(|view| seen.insert(view.index)).cloned().collect()
}

impl World {
    pub(crate) fn is_on_disk(&self, shard: ShardId) -> bool {
        shard == ShardId::CATALOG || self.plan.settings.durability == Durability::Disk
    }

    /// The most voters that the group has, outside a move.
    fn group_size(&self, shard: ShardId) -> usize {
        if shard == ShardId::CATALOG { self.catalog_size() } else { self.plan.settings.replicas as usize }
    }

    /// As far as the member's machine shows it.
    pub(crate) fn standing(
        &self,
        shard: ShardId,
        member: &Member,
        on_node: Option<&ReplicaReport>,
    ) -> Standing {
        let machine = &self.machines[self.numbers[&member.node]];
        let (disk, is_held) = (&machine.disk, on_node.is_some_and(|replica| replica.id == member.id));
        if !self.is_on_disk(shard) && !disk.image.holds(shard, member.id) {
            let would_store = machine.process.as_ref().and_then(|it| it.node.stored_trust(shard));
            return match on_node.filter(|_| is_held) {
                Some(replica) if replica.phase == Phase::Recovering => Standing::Unproven,
                Some(_) if would_store >= Some(Trust::Unproven) => Standing::Unproven,
                Some(_) => Standing::Sound,
                None => Standing::Lost,
            };
        }
        let Some(meta) = disk.image.meta(shard).filter(|meta| meta.id == member.id) else {
            return Standing::Lost;
        };
        if disk.image.is_damaged(shard) || (machine.process.is_some() && !is_held) {
            return Standing::Lost;
        }
        match meta.trust.max(disk.trust()) {
            Trust::Current | Trust::Unchecked => Standing::Sound,
            Trust::Unproven => Standing::Unproven,
            Trust::RolledBack => Standing::RolledBack,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Plan;
    use crate::dice::ms;

    #[test]
    fn a_voter_may_be_lost_once_the_rebooted_ones_have_recovered() {
        for durability in [Durability::Disk, Durability::Memory] {
            let mut plan = Plan::calm(0);
            (plan.nodes, plan.settings.shards, plan.settings.durability) = (12, 4, durability);
            let mut world = World::found(plan);
            world.run_for(ms(1000));
            let catalog = world.voters(ShardId::CATALOG);
            let mut sets = world.shards().into_iter().map(|shard| world.voters(shard));
            let nodes = sets.find(|nodes| nodes.iter().all(|node| !catalog.contains(node))).unwrap();
            let admits_loss = |world: &World| FaultModel::default().admit(world, &nodes[..1], &[Harm::Loss]);
            catalog.iter().for_each(|node| world.pause(*node));
            nodes.iter().for_each(|node| world.stop(*node));
            assert!(world.run_until(ms(60_000), |world| nodes.iter().all(|node| world.pid(*node).is_none())));
            nodes.iter().for_each(|node| world.power_off(*node));
            nodes.iter().for_each(|node| world.start(*node));
            assert!(!admits_loss(&world), "{durability:?}");
            world.run_for(ms(3000));
            assert!(admits_loss(&world), "{durability:?}");
        }
    }
}
