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
//! A removed voter hears of no later life, so its vote stops counting once its removal is in a log ([`View::pending_removal`]).
//! Just after `embedps recover` that takes more care: see `trust/regrowth.rs`.

use embedps_protocol::ReplicaId;
use embedps_protocol::peer::Lives;

use super::Trust;
use crate::view::View;

/// Replicas whose lives are kept though they are not known as members. This one may be behind on who is.
const MAX_STRANGERS: usize = 8;

impl Trust {
    /// Call it once every other voter has been heard, since the disk may not know the latest number. Returns the lives to save.
    pub(crate) fn begin_life(&mut self, view: &View, life: u64) -> Lives {
        self.former_life.get_or_insert(life - 1);
        lives_with(view, view.meta.id, life)
    }

    pub(crate) fn awaits_sync(&self) -> bool {
        self.former_life.is_some()
    }

    pub(crate) fn take_synced(&mut self, view: &View) {
        self.former_life.take_if(|_| view.is_meta_synced());
    }

    /// What goes with a note. It is empty until a member has rebooted.
    pub(crate) fn lives_for(&self, view: &View, to: ReplicaId) -> Lives {
        let lives = view.meta.lives.0.iter().filter(|(id, _)| *id == to || view.is_member(*id));
        let told = |&(id, life)| (id, self.former_life.filter(|_| id == view.meta.id).unwrap_or(life));
        Lives(lives.map(told).collect())
    }
}

/// The lives that the replica knows, and this one.
pub(crate) fn lives_with(view: &View, id: ReplicaId, life: u64) -> Lives {
    let mut lives = view.meta.lives.clone();
    lives.0.retain(|(other, _)| *other != id);
    lives.0.push((id, life));
    let strangers = lives.0.iter().enumerate().filter(|(_, (id, _))| !view.is_member(*id));
    if let Some((oldest, _)) = strangers.rev().nth(MAX_STRANGERS) {
        lives.0.remove(oldest);
    }
    lives
}
