//! Applies the [rule for erasing](crate::erasure) to the files that none of the node's replicas goes with.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embedps_protocol::peer::Body;
use embedps_protocol::{Doubt, HashRange, Level, Position, ReplicaId, SetAside, ShardId, Time};

use super::Node;
use crate::context::Context;
use crate::disk::{Aside, AsideId, CheckpointHead, CheckpointOp, Ticket, Traces};
use crate::erasure::{Contents, Files, Inquiries, Proof, Verdict, erase};
use crate::group::Replica;

/// Members that hold the pushes say so well within this time, even during an election.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Remains {
    inquiries: Inquiries,
    /// By shard, the files that are still in their place.
    watches: BTreeMap<ShardId, ErasureCheck>,
    /// The shards with a checkpoint that could not be read, and whose place a replica with all its pushes has taken. The value
    /// says whether that replica has been dismissed.
    unread: BTreeMap<ShardId, bool>,
    /// Of the logs that failed their checks. Members that lack them halt.
    traces: Traces,
    /// By shard, the last checkpoint whose end it has asked the disk for, and that read until it is answered.
    end_reads: BTreeMap<ShardId, (Identity, Option<Ticket>)>,
}

/// The replica that began a checkpoint, and where.
pub(super) type Identity = (ReplicaId, Position);

pub(super) fn identity(head: &CheckpointHead) -> Identity {
    (head.replica, head.position)
}

struct ErasureCheck {
    /// The name under which they are reported and purged.
    id: AsideId,
    alarm_at: Time,
    /// A head may be too large to decode at each tick.
    decoded: Option<(Identity, Contents)>,
}

/// What lies in a shard's place.
#[derive(Default)]
struct LeftoverFiles {
    record: Option<Contents>,
    checkpoint: Option<Contents>,
}

impl LeftoverFiles {
    fn iter(&self) -> impl Iterator<Item = &Contents> {
        self.record.iter().chain(&self.checkpoint)
    }
}

impl Remains {
    pub(super) fn new(traces: Traces) -> Self {
        Self { traces, ..Self::default() }
    }

    /// A note has come for a replica that is not here.
    pub(super) fn hear(&mut self, cx: &Context, shard: ShardId, to: ReplicaId, body: &Body) {
        self.inquiries.hear(cx, shard, to, body);
    }

    fn watch(&mut self, cx: &mut Context, shard: ShardId) -> &mut ErasureCheck {
        let new = || ErasureCheck { id: AsideId(cx.nonce()), alarm_at: cx.now + PATIENCE, decoded: None };
        self.watches.entry(shard).or_insert_with(new)
    }

    fn judge<'a>(
        &mut self,
        cx: &mut Context,
        shard: ShardId,
        all: impl Iterator<Item = &'a Contents>,
    ) -> Verdict {
        let verdicts = all.map(|it| self.inquiries.judge((&cx.env, &mut cx.out, &mut cx.rng), shard, it));
        verdicts.min().unwrap_or(Verdict::Safe)
    }

    pub(super) fn ask_heirs(
        &mut self,
        cx: &mut Context,
        shard: ShardId,
        held: (HashRange, Position),
        is_last: bool,
    ) -> Verdict {
        self.inquiries.ask_heirs((&cx.env, &mut cx.out, &mut cx.rng), shard, held, is_last)
    }

    fn may_do_without_checkpoint(&mut self, cx: &mut Context, shard: ShardId) -> bool {
        self.inquiries.may_do_without_checkpoint((&cx.env, &mut cx.out, &mut cx.rng), shard)
    }
}

impl Node {
    /// At each tick.
    pub(super) fn review_remains(&mut self) {
        self.remains.inquiries.tick(&self.cx);
        self.review_heirs();
        let Some(map) = self.cx.map.clone() else { return };
        let (given_up, heads) = (&self.cx.given_up, self.checkpoints.keys().copied());
        let shards = heads
            .chain(given_up.shards())
            .filter(|it| !self.replicas.get(it).is_some_and(Replica::has_place));
        let shards = BTreeSet::from_iter(shards);
        let orphans = Vec::from_iter(self.replicas.keys().copied().filter(|it| self.is_orphan(*it)));
        self.remains.watches.retain(|shard, _| shards.contains(shard) || orphans.contains(shard));
        orphans.into_iter().for_each(|shard| _ = self.remains.watch(&mut self.cx, shard));
        shards.into_iter().for_each(|shard| self.review_place(shard));
        self.review_unread();
        self.review_retiring();
        self.review_asides();
        // Release 0.4.0 would erase a replica's files, and reuse the log that they need. It refuses a folder with this floor.
        if self.cx.levels.floor < Level::THIRD
            && self.cx.limits.levels.contains(Level::THIRD)
            && self.set_aside_files().iter().any(|it| it.shard.is_some())
        {
            tracing::warn!("files are set aside, so this node can no longer go back to release 0.4.0");
            self.cx.raise_floor(Level::THIRD);
        }
        let Remains { inquiries, traces, .. } = &mut self.remains;
        for (&(shard, replica), trace) in traces.iter().filter(|(_, it)| it.cluster == map.cluster) {
            if map.placement(shard).is_some_and(|it| it.members.may_lack_pushes_of(&trace.members)) {
                let cx = &mut self.cx;
                inquiries.judge(
                    (&cx.env, &mut cx.out, &mut cx.rng),
                    shard,
                    &Contents::of_trace(replica, trace.clone()),
                );
            }
        }
    }

    /// Whether the shard is a child from a line of maps that `recover` has given up. No member of the kept line has its pushes.
    ///
    /// Its replica stays as it is, since a later `recover` takes it back if its parent turns out to have ceded the range.
    /// But it serves nobody, as the kept line's workers train those rows elsewhere.
    pub(super) fn is_orphan(&self, shard: ShardId) -> bool {
        let is_recovered =
            self.cx.map.as_ref().is_some_and(|map| map.catalog.members.history.first_index > 0);
        is_recovered && self.cx.placement(shard).is_none()
    }

    /// A start reads only the head of a checkpoint. This has the disk find its end, and says whether that is still under way.
    pub(super) fn is_reading_end(&mut self, shard: ShardId) -> bool {
        let Some(head) = self.checkpoints.get(&shard).filter(|it| it.end.is_none()) else { return false };
        if let Some((_, read)) = self.remains.end_reads.get(&shard).filter(|(of, _)| *of == identity(head)) {
            return read.is_some();
        }
        let ticket = self.cx.out.ticket();
        self.remains.end_reads.insert(shard, (identity(head), Some(ticket)));
        self.cx.out.checkpoint(shard, CheckpointOp::ReadHead { ticket });
        true
    }

    pub(super) fn awaits_end(&self, shard: ShardId, ticket: Ticket) -> bool {
        self.remains.end_reads.get(&shard).is_some_and(|(_, read)| *read == Some(ticket))
    }

    /// After an error the checkpoint counts as unreadable until the next start.
    pub(super) fn handle_end(&mut self, shard: ShardId, read: Option<CheckpointHead>) {
        self.remains.end_reads.entry(shard).and_modify(|(_, read)| *read = None);
        if let Some((head, read)) = self.checkpoints.get_mut(&shard).zip(read)
            && identity(head) == identity(&read)
        {
            head.end = read.end;
        }
        self.touch(shard);
    }

    fn has_unknown_file(&self, shard: ShardId) -> bool {
        self.checkpoints.get(&shard).map_or(self.cx.given_up.has_unknown_file(shard), |it| it.end.is_none())
    }

    fn left(&mut self, shard: ShardId) -> LeftoverFiles {
        let is_unknown = self.has_unknown_file(shard);
        let (cx, head) = (&mut self.cx, self.checkpoints.get(&shard).filter(|_| !is_unknown));
        let record = cx.given_up.contents(shard).cloned();
        if head.is_none() && record.is_none() && !is_unknown {
            return LeftoverFiles::default();
        }
        let decoded = &mut self.remains.watch(cx, shard).decoded;
        let checkpoint = match head {
            Some(head) => {
                let key = identity(head);
                decoded.take_if(|(known, _)| *known != key);
                Some(decoded.get_or_insert_with(|| (key, Contents::of_checkpoint(head))).1.clone())
            }
            None if cx.given_up.speaks_for_checkpoint(shard) => record.clone(),
            None => is_unknown.then(Contents::default),
        };
        LeftoverFiles { record, checkpoint }
    }

    fn review_place(&mut self, shard: ShardId) {
        if self.is_reading_end(shard) {
            return;
        }
        let (left, cx) = (self.left(shard), &self.cx);
        let is_abandoned = cx.map.as_ref().is_some_and(|map| map.ranges.is_abandoned(shard));
        let listed = cx.placement(shard).filter(|_| !is_abandoned);
        let is_listed = listed.is_some_and(|it| it.members.members().any(|member| member.node == cx.address));
        let is_member =
            listed.is_some_and(|it| left.iter().any(|files| files.may_be_of(&it.members, &cx.address)));
        // A new replica keeps the checkpoint until it has written its own.
        let is_vacant = !self.replicas.contains_key(&shard);
        let is_wanted = !is_vacant || is_listed || listed.is_some_and(|it| it.target.contains(&cx.address));
        // An old log may no longer go with the checkpoint, which alone shows that the child never opened. The checkpoint then decides.
        let is_moot =
            |record: &&Contents| is_abandoned && record.has_only_bequests() && !self.has_unknown_file(shard);
        let judged = Vec::from_iter(left.iter().filter(|it| !is_moot(it)));
        let verdict = if is_member {
            Verdict::Held
        } else {
            self.remains.judge(&mut self.cx, shard, judged.into_iter())
        };
        let is_in_hand = !is_vacant || (is_listed && !left.iter().all(Contents::is_known));
        if (verdict != Verdict::Unproven || is_in_hand) && !self.cx.asides.is_stuck(shard) {
            self.remains.watches.entry(shard).and_modify(|it| it.alarm_at = self.cx.now + PATIENCE);
        }
        if verdict != Verdict::Safe || self.cx.awaits_heirs.contains(&shard) {
            return;
        }
        // Without the record, nothing would tell what an unreadable one holds.
        if self.checkpoints.get(&shard).is_none_or(|it| it.end.is_none())
            || (!is_wanted && self.remains.may_do_without_checkpoint(&mut self.cx, shard))
        {
            self.cx.cover("checkpoint of a former member is dismissed");
            self.erase_checkpoint(shard, Proof::Members);
        }
        self.erase_record(shard, Proof::Members);
    }

    /// The members have dismissed the shard's replica. In memory mode its checkpoint needs more proof than its log.
    pub(super) fn erase_dismissed(&mut self, shard: ShardId) {
        let is_unread = self.remains.unread.get_mut(&shard).map(|it| *it = true).is_some();
        // The disk may still finish a first checkpoint, of which the node would never hear.
        let has_file =
            self.checkpoints.contains_key(&shard) || self.cx.given_up.has_unknown_file(shard) || is_unread;
        if !(has_file && self.cx.is_in_memory(shard)) {
            self.erase_checkpoint(shard, Proof::Members);
        }
    }

    /// Such a checkpoint may read again after a restart, and be the best that `recover` could find.
    fn review_unread(&mut self) {
        self.remains.unread.retain(|shard, _| !self.checkpoints.contains_key(shard));
        let dismissed =
            self.remains.unread.iter().filter(|(shard, it)| **it && !self.replicas.contains_key(shard));
        for shard in Vec::from_iter(dismissed.map(|(shard, _)| *shard)) {
            if self.remains.may_do_without_checkpoint(&mut self.cx, shard) {
                self.erase_checkpoint(shard, Proof::Members);
            }
        }
    }

    /// Their disks may lack room for a last checkpoint, so the node asks whether that is needed.
    fn review_retiring(&mut self) {
        let overdue = self.replicas.iter().filter(|(_, it)| it.is_overdue_to_retire(&self.cx));
        for (shard, contents) in Vec::from_iter(overdue.map(|(shard, it)| (*shard, it.contents(&self.cx)))) {
            if self.remains.judge(&mut self.cx, shard, [&contents].into_iter()) == Verdict::Safe
                && !self.cx.awaits_heirs.contains(&shard)
                && self.remains.may_do_without_checkpoint(&mut self.cx, shard)
            {
                self.with(shard, Replica::end_as_dismissed);
            }
        }
    }

    fn review_asides(&mut self) {
        let (mut asides, cx) = (std::mem::take(&mut self.cx.asides), &mut self.cx);
        let mut safe = Vec::new();
        for (id, kept) in asides.iter_mut() {
            let Some(shard) = kept.files.shard else { continue };
            let held = cx.map.as_ref().and_then(|map| kept.held_for_heirs(map));
            let of_heirs = held.map_or(Verdict::Safe, |it| self.remains.ask_heirs(cx, shard, it, true));
            let verdict = self.remains.judge(cx, shard, kept.contents.iter()).min(of_heirs);
            if verdict != Verdict::Unproven {
                kept.alarm_at = cx.now + PATIENCE;
            }
            // A replica that has yet to take its place may be waiting for these files, or loading them.
            let is_in_use = self.replicas.get(&shard).is_some_and(|it| !it.has_place());
            if verdict == Verdict::Safe && !is_in_use && self.remains.may_do_without_checkpoint(cx, shard) {
                tracing::info!(%shard, "the members hold all pushes of a replica that was set aside, so it is deleted");
                cx.cover("replica that was set aside is dismissed");
                safe.push(id);
            }
        }
        safe.into_iter().for_each(|id| asides.erase(&mut cx.out, &mut cx.disk, id, Proof::Members));
        cx.asides = asides;
    }

    /// After each step of the shard's replica. It may be about to overwrite its own log with a copy, or its forerunner's files.
    pub(super) fn make_room(&mut self, shard: ShardId) {
        let Some(replica) = self.replicas.get(&shard) else { return };
        let (unproven, is_its_source) = (replica.unproven_log(&self.cx), replica.starts_from_checkpoint());
        if (unproven.is_none() && !replica.awaits_place()) || self.is_reading_end(shard) {
            return;
        }
        if let Some(own) = unproven {
            let checkpoint = self.checkpoints.get(&shard).map(Contents::of_checkpoint);
            return self.set_aside(shard, LeftoverFiles { record: Some(own), checkpoint });
        }
        if self.cx.awaits_heirs.contains(&shard) {
            return;
        }
        let left = self.left(shard);
        let view = self.replicas[&shard].view(&self.cx);
        // A replica that `recover` has loaded from the checkpoint has all its pieces, though its lineage ends at the head.
        let judged = left.record.iter().chain(left.checkpoint.as_ref().filter(|_| !is_its_source));
        let lacked = Vec::from_iter(judged.filter(|it| !it.is_held_by(&view)));
        if !lacked.iter().all(|it| self.cx.asides.has_kept(shard, it)) {
            return self.set_aside(shard, left);
        }
        let proof = if lacked.is_empty() { Proof::Successor } else { Proof::SetAside };
        // Once the record is gone, nothing tells what a checkpoint without a head holds.
        if left.checkpoint.as_ref().is_some_and(|it| !is_its_source && lacked.contains(&it))
            || self.cx.given_up.is_headless(shard)
        {
            self.erase_checkpoint(shard, proof);
        }
        if self.remains.unread.contains_key(&shard) || self.cx.given_up.has_failed_read(shard) {
            self.remains.unread.insert(shard, false);
        }
        self.cx.asides.forget_place(shard);
        self.with(shard, |replica, _| replica.take_place(proof));
    }

    fn set_aside(&mut self, shard: ShardId, left: LeftoverFiles) {
        self.keep_files(shard, left.record.is_some(), left.iter().cloned().collect());
    }

    pub(super) fn keep_files(&mut self, shard: ShardId, with_log: bool, contents: Vec<Contents>) {
        let Context { env, out, disk, asides, rng, .. } = &mut self.cx;
        let id = || AsideId(crate::nonce::nonce(rng));
        asides.keep((env, out, disk), (shard, with_log), contents, id);
    }

    pub(super) fn handle_set_aside(&mut self, shard: ShardId, id: AsideId, kept: Option<Aside>) {
        if kept.is_some() {
            tracing::warn!(
                %shard,
                "a replica may have pushes that the members lack, so its files are set aside; see `embedps status`"
            );
            self.cx.cover("replica is set aside");
        }
        self.cx.asides.handle_kept(&self.cx.env, (shard, id), kept, self.cx.env.now + PATIENCE);
        self.touch(shard);
    }

    fn erase_record(&mut self, shard: ShardId, proof: Proof) {
        if self.cx.given_up.has_record(shard) {
            self.cx.given_up.clear_record(&mut self.cx.out, &mut self.cx.disk, shard, proof);
        }
    }

    pub(super) fn erase_checkpoint(&mut self, shard: ShardId, proof: Proof) {
        self.checkpoints.remove(&shard);
        self.remains.unread.remove(&shard);
        self.cx.given_up.forget_checkpoint(shard);
        erase(&mut self.cx.out, &mut self.cx.disk, Files::Checkpoint(shard), proof);
    }

    /// The files for which the operator is needed.
    pub(super) fn set_aside_files(&self) -> Vec<SetAside> {
        let cx = &self.cx;
        let doubt = |shard: Option<ShardId>, is_readable| match shard {
            None => Doubt::DamagedLog,
            Some(shard)
                if self.is_orphan(shard)
                    || cx.map.as_ref().is_some_and(|map| map.ranges.is_abandoned(shard)) =>
            {
                Doubt::AbandonedChild
            }
            Some(_) if is_readable => Doubt::Unconfirmed,
            Some(_) => Doubt::Unreadable,
        };
        let in_place =
            self.remains.watches.iter().filter(|(_, it)| it.alarm_at <= cx.now).map(|(&shard, it)| {
                let doubt =
                    doubt(Some(shard), !cx.given_up.has_failed_read(shard) && !self.has_unknown_file(shard));
                SetAside { id: it.id, shard: Some(shard), doubt, bytes: None }
            });
        let moved = cx.asides.iter().filter(|(_, it)| it.alarm_at <= cx.now).map(|(id, kept)| {
            let Aside { shard, is_unreadable, bytes, .. } = kept.files;
            SetAside { id, shard, doubt: doubt(shard, !is_unreadable), bytes: Some(bytes) }
        });
        in_place.chain(moved).collect()
    }

    /// Erases those of [`Node::set_aside_files`] that the operator has named.
    pub(super) fn purge(&mut self, ids: &[AsideId]) {
        for SetAside { id, shard, .. } in self.set_aside_files().into_iter().filter(|it| ids.contains(&it.id))
        {
            tracing::warn!(?shard, "deleting files that were set aside, as the operator ordered");
            self.cx.cover("files are purged");
            self.cx.asides.erase(&mut self.cx.out, &mut self.cx.disk, id, Proof::Purge);
            let watched = shard.filter(|it| self.remains.watches.get(it).is_some_and(|it| it.id == id));
            if let Some(shard) = watched.filter(|it| self.is_orphan(*it)) {
                self.with(shard, Replica::abandon);
                self.bury(shard);
            }
            if let Some(shard) = watched.filter(|it| !self.replicas.get(it).is_some_and(Replica::has_place)) {
                self.erase_checkpoint(shard, Proof::Purge);
                self.erase_record(shard, Proof::Purge);
                self.remains.watches.remove(&shard);
                self.cx.asides.forget_place(shard);
            }
        }
        if self.cx.asides.iter().all(|(_, it)| it.files.shard.is_some()) {
            self.remains.traces.clear();
        }
    }
}
