//! Holds nodes to the rule for erasing: without the operator, no file goes that has an acknowledged push which no other file has.
//!
//! It goes by what is on the disks, and not by what any node believes. The other half of the rule is that an ordinary run
//! leaves nothing behind, and raises no alarm.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use embedps_protocol::{Answer, Doubt, Lineage, Op, Position, Reign, SetAside, ShardId};
use embedps_replica::disk::{AsideId, AsideOp, CheckpointOp, LogOp, Record};
use embedps_replica::{Output, lineage_in};

use crate::disk::{Checkpoint, ShardLog};
use crate::{Image, World};

/// A proof counts for so long, so a disk that a fault has taken within this time counts too.
const PROOF_AGE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Erasures {
    /// The indexes of the acknowledged pushes, by shard and leader.
    acknowledged: BTreeMap<ShardId, BTreeMap<(u64, Reign), BTreeSet<u64>>>,
    /// What disks held just before faults, oldest first.
    lately: VecDeque<(Duration, Image)>,
    is_purging: bool,
    /// Whether anything has happened after which the members may lack a replica's pushes, or be unable to tell.
    pub(crate) expects_alarms: bool,
    /// The groups that have been given an order of `recover`.
    pub(crate) recovered: BTreeSet<ShardId>,
    /// Where a fault has damaged a checkpoint's head. Only the replica's log can then tell what it held, and that may be gone too.
    pub(crate) headless: BTreeSet<(usize, ShardId)>,
    /// Where a fault has damaged the seal of a checkpoint that spans an election. Only the seal named its last entry's leader.
    pub(crate) unsealed: BTreeSet<(usize, ShardId)>,
}

/// A checkpoint, a log, or both.
#[derive(Default)]
struct Files<'a> {
    lineage: Option<Lineage>,
    log: Option<&'a ShardLog>,
}

impl<'a> Files<'a> {
    fn new(checkpoint: Option<&Checkpoint>, log: Option<&'a ShardLog>) -> Self {
        Self { lineage: checkpoint.and_then(|it| lineage_in(&it.head)), log }
    }

    /// Every deposed leader has entries that it does not know to be committed, and Raft overwrites those.
    fn know(&self, push: Position) -> bool {
        let is_committed = |log: &&ShardLog| log.meta.as_ref().is_some_and(|it| push.index <= it.commit);
        self.lineage.as_ref().is_some_and(|it| it.reigns_since(push).is_some())
            || self.log.filter(is_committed).is_some_and(|it| it.has(push))
    }

    fn may_hold(&self, push: Position) -> bool {
        self.lineage.as_ref().is_some_and(|it| it.reigns_since(push).is_some() || it.has_forgotten(push))
            || self.log.is_some_and(|it| it.has(push))
    }
}

impl Erasures {
    pub(crate) fn saw_acknowledged(&mut self, shard: ShardId, Position { term, index, reign }: Position) {
        self.acknowledged.entry(shard).or_default().entry((term, reign)).or_default().insert(index);
    }

    /// The last acknowledged push of each leader that these files have.
    fn pushes_in(&self, shard: ShardId, files: &Files) -> Vec<Position> {
        let reigns = self.acknowledged.get(&shard).into_iter().flatten();
        let last = reigns.filter_map(|(&(term, reign), indexes)| {
            indexes.iter().rev().map(|&index| Position { term, index, reign }).find(|it| files.know(*it))
        });
        last.collect()
    }
}

fn aside<'a>(image: &'a Image, shard: ShardId, but: Option<AsideId>) -> impl Iterator<Item = Files<'a>> {
    let others = image.aside.iter().filter(move |(id, it)| Some(**id) != but && it.shard == Some(shard));
    others.map(|(_, it)| Files::new(it.checkpoint.as_ref(), it.log.as_ref()))
}

impl World {
    /// Call it before a fault changes the node's disk.
    pub(crate) fn remember_disk(&mut self, node: usize) {
        let lately = &mut self.referee.erasures.lately;
        while lately.pop_front_if(|(at, _)| *at + PROOF_AGE < self.now).is_some() {}
        lately.push_back((self.now, self.machines[node].disk.image.clone()));
    }

    /// Before the node's disk gets the request.
    pub(crate) fn check_erasure(&self, node: usize, output: &Output) {
        let disk = &self.machines[node].disk;
        let (log, checkpoint) =
            (|shard| disk.image.logs.get(&shard), |shard| disk.image.checkpoints.get(&shard));
        match output {
            Output::Log(LogOp::Write { records, .. }) => {
                for shard in
                    records.iter().filter_map(|it| if let Record::Clear(it) = it { Some(*it) } else { None })
                {
                    let kept = Files::new(checkpoint(shard), None);
                    self.require_other_copy((node, shard), Files::new(None, log(shard)), kept, None);
                }
            }
            &Output::Checkpoint(shard, CheckpointOp::Delete) => self.require_other_copy(
                (node, shard),
                Files::new(checkpoint(shard), None),
                Files::default(),
                None,
            ),
            &Output::Checkpoint(shard, CheckpointOp::Finish { .. }) => {
                let draft = Files::new(disk.drafts.get(&shard).and_then(Option::as_ref), None);
                self.require_other_copy((node, shard), Files::new(checkpoint(shard), None), draft, None)
            }
            &Output::Log(LogOp::Aside(AsideOp::Erase(id))) => {
                if let Some((shard, it)) = disk.image.aside.get(&id).and_then(|it| Some((it.shard?, it))) {
                    let erased = Files::new(it.checkpoint.as_ref(), it.log.as_ref());
                    let kept = Files::new(checkpoint(shard), log(shard));
                    self.require_other_copy((node, shard), erased, kept, Some(id))
                }
            }
            _ => {}
        }
    }

    fn require_other_copy(
        &self,
        (node, shard): (usize, ShardId),
        erased: Files,
        kept: Files,
        id: Option<AsideId>,
    ) {
        let erasures = &self.referee.erasures;
        if erasures.is_purging || !self.is_on_disk(shard) {
            return;
        }
        for push in erasures.pushes_in(shard, &erased).into_iter().filter(|it| !kept.may_hold(*it)) {
            let others =
                self.machines.iter().enumerate().filter(|(at, _)| *at != node).map(|(_, it)| &it.disk.image);
            let lately =
                erasures.lately.iter().filter(|(at, _)| self.now <= *at + PROOF_AGE).map(|(_, it)| it);
            let copies = others.chain(lately).flat_map(|image| {
                let in_place = Files::new(image.checkpoints.get(&shard), image.logs.get(&shard));
                aside(image, shard, None).chain([in_place])
            });
            assert!(
                aside(&self.machines[node].disk.image, shard, id).chain(copies).any(|it| it.may_hold(push)),
                "the last copy of a push is erased: shard {shard}, {push:?}, on n{node}"
            );
        }
    }

    /// From now on a node may keep files, and raise the alarm. A rollback implies this.
    pub fn expect_alarms(&mut self) {
        self.referee.erasures.expects_alarms = true;
    }

    /// As `embedps purge --force`, on one node.
    pub fn purge(&mut self, node: usize) {
        let ids = self.report(node).expect("it runs").set_aside.iter().map(|it| it.id).collect();
        self.referee.erasures.is_purging = true;
        assert_eq!(self.insist("purge", |_| Some(node), &Op::Purge(ids)), Answer::Done);
        self.referee.erasures.is_purging = false;
    }

    /// A `recover` can leave files of its own group, and of the children whose splits it undoes. `None` is an unknown group.
    fn may_raise_alarm(&self, shard: Option<ShardId>) -> bool {
        let erasures = &self.referee.erasures;
        let is_child = |it: ShardId| it != ShardId::CATALOG && it.0 >= self.plan.settings.shards;
        erasures.expects_alarms
            || erasures.recovered.iter().any(|group| shard.is_none_or(|it| it == *group || is_child(it)))
    }

    /// Whether the node reports files of the shard, as it may only after a loss.
    pub(crate) fn is_alarmed_by(&self, node: usize, shard: ShardId) -> bool {
        let is_raised = |it: &SetAside| it.shard == Some(shard) && self.expects_alarm(node, it);
        self.report(node).is_some_and(|it| it.set_aside.iter().any(is_raised))
    }

    fn expects_alarm(&self, node: usize, alarm: &SetAside) -> bool {
        let erasures = &self.referee.erasures;
        let is_headless = alarm.shard.is_some_and(|shard| erasures.headless.contains(&(node, shard)));
        let is_unsealed = alarm.shard.is_some_and(|shard| erasures.unsealed.contains(&(node, shard)));
        self.may_raise_alarm(alarm.shard)
            || (alarm.doubt == Doubt::Unconfirmed && is_unsealed)
            || alarm.doubt == Doubt::DamagedLog
            || (alarm.doubt == Doubt::Unreadable && is_headless)
    }

    /// In a cluster that has settled, each file belongs to a replica, or has raised an alarm.
    pub(crate) fn check_nothing_is_left(&self) -> Result<(), String> {
        for node in self.running() {
            let image = &self.machines[node].disk.image;
            let unowned = image.checkpoints.keys().copied().filter(|it| self.replica(node, *it).is_none());
            let mut left = unowned
                .chain(image.headless.iter().copied().filter(|it| self.replica(node, *it).is_none()))
                .chain(image.aside.values().filter_map(|it| it.shard));
            if let Some(shard) = left.find(|it| !self.is_alarmed_by(node, *it)) {
                return Err(format!("files are left behind: shard {shard} on n{node}"));
            }
            let mut alarms = self.report(node).into_iter().flat_map(|it| it.set_aside);
            if let Some(alarm) = alarms.find(|it| !self.expects_alarm(node, it)) {
                return Err(format!("a false alarm: {alarm:?} on n{node}"));
            }
        }
        Ok(())
    }
}
