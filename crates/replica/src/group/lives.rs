//! Why a mark that was left behind cannot pass an old disk off as current.
//!
//! A node may run on without its mark, and return to it with the disk of that time. But without the mark its
//! replicas had to recover, and each recovery begins a new *life*: the replica takes the next number, and every
//! other voter syncs that before the replica promises anything ([`crate::trust::Recovery`]).
//!
//! - A voter whose disk hangs keeps it in its own mark meanwhile. Without that mark it must ask all the others.
//! - Every note carries the lives that its sender knows. So new members and recovered ones learn them with the
//!   first thing that they are told.
//! - It tells nobody of a life before it has synced that itself, or a power cut could make a sound disk look old.
//! - A replica that hears of a later life of its own has an old disk. It leaves its group before it reads the note.
//! - A vote, confirmation or echo from an earlier life than the receiver knows of counts for nothing. The old disk
//!   may have answered a note that was under way since before its later life.
//!
//! Every majority has a voter with a sound disk, so the old disk is part of none. A restart with a mark asks nobody.
//! A removed voter hears of no later life, so its vote stops counting once its removal is in a log (`recovery.rs`).
//! Just after `embedps recover` that takes more care: see `trust/regrowth.rs`.

use embedps_protocol::ReplicaId;
use embedps_protocol::peer::Lives;

use super::Replica;
use crate::consensus::MAX_INDEX;
use crate::context::Context;

/// Replicas whose lives are kept though they are not known as members. This one may be behind on who is.
const MAX_STRANGERS: usize = 8;

impl Replica {
    /// Takes note of the lives that came with a note.
    pub(super) fn hear_lives(&mut self, cx: &mut Context, lives: &Lives) {
        let mut is_news = false;
        for &(id, life) in lives.0.iter().filter(|(_, life)| *life < MAX_INDEX) {
            if life <= self.meta.lives.of(id) {
                continue;
            }
            if id == self.meta.id && self.floor().is_some() {
                tracing::error!(
                    shard = %self.shard,
                    "the replica has run on another disk since this one was written, so the mark is a stale one; \
                     it stops until it has caught up with all the others"
                );
                cx.cover("replica hears of its later life");
                self.distrust_disk(cx);
            }
            self.note_life(cx, id, life);
            is_news = true;
        }
        if is_news {
            self.save_meta(cx);
        }
    }

    /// Call it once every other voter has been heard, since the disk may not know the latest number.
    pub(super) fn begin_life(&mut self, cx: &mut Context, life: u64) {
        self.former_life.get_or_insert(life - 1);
        self.note_life(cx, self.meta.id, life);
        self.save_meta(cx);
    }

    /// What goes with a note. It is empty until a member has rebooted.
    pub(super) fn lives_for(&self, cx: &Context, to: ReplicaId) -> Lives {
        let lives = self.meta.lives.0.iter().filter(|(id, _)| *id == to || self.view(cx).is_member(*id));
        let told = |&(id, life)| (id, self.former_life.filter(|_| id == self.meta.id).unwrap_or(life));
        Lives(lives.map(told).collect())
    }

    fn note_life(&mut self, cx: &Context, id: ReplicaId, life: u64) {
        self.meta.lives.0.retain(|(other, _)| *other != id);
        self.meta.lives.0.push((id, life));
        let strangers =
            self.meta.lives.0.iter().enumerate().filter(|(_, (id, _))| !self.view(cx).is_member(*id));
        if let Some((oldest, _)) = strangers.rev().nth(MAX_STRANGERS) {
            self.meta.lives.0.remove(oldest);
        }
    }
}
