//! Writing the shard to disk while pushes keep arriving: no pause, and no second copy of the rows.
//!
//! A checkpoint is the state as of the index at which it began, and then the rows piece by piece, each
//! stamped with the index at which it was cut. Replay starts at the first index, and the rows skip every
//! entry that their stamp already covers. So a checkpoint counts only once the log is synced up to its
//! newest stamp, which its [seal](super::seal) names.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embedps_protocol::{Position, Time};
use embedps_table::{Cursor, Manifest, Piece, TableId};

use super::seal::Sealing;
use crate::disk::{CheckpointHead, Ticket};
use crate::machine::Applied;
use crate::reserve::Loan;
use crate::view::View;

/// Pieces that may wait for the disk at once.
pub(super) const MAX_PIECES_IN_FLIGHT: usize = 2;

pub(crate) struct Checkpoints {
    draft: Option<Draft>,
    /// The index at which this replica's finished checkpoint began, or 0.
    covered: u64,
    /// Of the rows in that one, if this process has written it.
    covered_bytes: Option<u64>,
    /// The most that the rows have taken since that one began. A start leads through as much.
    replay_bytes: u64,
    last_begun: Time,
    /// When the one that is being written was begun, or the first of those that were given up before it.
    owed_since: Option<Time>,
    /// If the last one failed.
    retry_at: Option<Time>,
    count: u64,
    /// For the node to collect.
    finished: Option<CheckpointHead>,
}

struct Draft {
    head: CheckpointHead,
    /// Of the head's state, which defines no table with a higher ID.
    tables_version: u64,
    next: Cursor,
    newest_stamp: u64,
    cut_bytes: u64,
    /// The most that each table has taken since it began, and the most that all have at one time.
    table_peaks: BTreeMap<TableId, u64>,
    peak_bytes: u64,
    /// Takes the place of [`Checkpoints::replay_bytes`] once it is finished.
    replay_bytes: u64,
    /// Where the last piece that went to the disk ended.
    written_to: Cursor,
    /// If it has only the rows that there were when it began: those, or the job that lists them.
    manifest: Option<Manifest>,
    listing: Option<Ticket>,
    cutting: Option<Ticket>,
    /// The tables whose layouts have changed since the last cut began.
    altered: BTreeSet<TableId>,
    writing: Vec<Ticket>,
    /// For its pieces, while any is being cut or written.
    room: Option<Loan>,
    /// Until the last piece is cut.
    sealing: Option<Sealing>,
    finishing: bool,
    /// Whether it waits for the node's credit. One that a replica needs before it can serve does not.
    paced: bool,
}

/// What the checkpoint that is being written needs next.
#[derive(Debug, PartialEq)]
pub(super) enum CheckpointStep {
    Cut { ticket: Ticket, from: Cursor },
    Finish { ticket: Ticket },
}

impl Checkpoints {
    pub(crate) fn new(covered: u64, now: Time) -> Self {
        Self {
            draft: None,
            covered,
            covered_bytes: None,
            replay_bytes: 0,
            last_begun: now,
            owed_since: None,
            retry_at: None,
            count: 0,
            finished: None,
        }
    }

    /// The rows before this are in the checkpoint that is being written.
    pub(crate) fn next(&self) -> Cursor {
        self.draft.as_ref().map_or(Cursor::START, |draft| draft.next)
    }

    pub(crate) fn covered(&self) -> u64 {
        self.covered
    }

    pub(crate) fn covered_bytes(&self) -> Option<u64> {
        if self.covered == 0 { Some(0) } else { self.covered_bytes }
    }

    /// Of the one that is being written: whether it waits for anything but credit.
    pub(crate) fn is_working(&self) -> Option<bool> {
        self.draft.as_ref().map(|it| it.cutting.is_some() || !it.writing.is_empty() || it.next == Cursor::END)
    }

    pub(crate) fn replay_bytes(&self) -> u64 {
        self.replay_bytes
    }

    pub(super) fn note_rows(&mut self, bytes: u64) {
        self.replay_bytes = self.replay_bytes.max(bytes);
        self.draft.iter_mut().for_each(|draft| draft.replay_bytes = draft.replay_bytes.max(bytes));
    }

    pub(crate) fn count(&self) -> u64 {
        self.count
    }

    /// How long ago the last one was begun.
    pub(crate) fn age(&self, now: Time) -> Duration {
        now - self.last_begun
    }

    /// Whether drafts have been given up for so long.
    pub(crate) fn is_overdue(&self, now: Time, period: Duration) -> bool {
        self.owed_since.is_some_and(|since| now - since > period)
    }

    pub(crate) fn is_backing_off(&self, now: Time) -> bool {
        self.retry_at.is_some_and(|at| now < at)
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.retry_at.is_some()
    }

    /// Of the one that is being written.
    pub(crate) fn draft_index(&self) -> Option<u64> {
        self.draft.as_ref().map(|draft| draft.head.position.index)
    }

    /// Whether one is being written that waits for no credit.
    pub(crate) fn is_hurrying(&self) -> bool {
        self.draft.as_ref().is_some_and(|draft| !draft.paced)
    }

    pub(crate) fn is_hurrying_from(&self, index: u64) -> bool {
        self.is_hurrying() && self.draft_index() == Some(index)
    }

    pub(crate) fn cut_bytes(&self) -> u64 {
        self.draft.as_ref().map_or(0, |draft| draft.cut_bytes)
    }

    pub(super) fn begin(&mut self, now: Time, head: CheckpointHead, tables_version: u64, paced: bool) {
        self.last_begun = now;
        self.owed_since.get_or_insert(now);
        self.draft = Some(Draft {
            newest_stamp: head.position.index,
            head,
            tables_version,
            next: Cursor::START,
            cut_bytes: 0,
            table_peaks: BTreeMap::new(),
            peak_bytes: 0,
            replay_bytes: 0,
            written_to: Cursor::START,
            manifest: None,
            listing: None,
            cutting: None,
            altered: BTreeSet::new(),
            writing: Vec::new(),
            room: None,
            sealing: Some(Sealing::default()),
            finishing: false,
            paced,
        });
    }

    /// The draft will have only the rows that the job lists, so no growth can keep it from ending. The job must come before the
    /// next entry. No log may ever be replayed on the draft then, since its stamps say that it has those rows.
    pub(super) fn leave_out_newer_rows(&mut self, listing: Ticket) {
        self.draft.iter_mut().for_each(|draft| draft.listing = Some(listing));
    }

    pub(crate) fn handle_listed(&mut self, ticket: Ticket, manifest: Manifest) {
        if let Some(draft) = self.draft.as_mut().filter(|draft| draft.listing == Some(ticket)) {
            draft.manifest = Some(manifest);
        }
    }

    pub(crate) fn manifest_bytes(&self) -> u64 {
        self.draft.as_ref().and_then(|draft| draft.manifest.as_ref()).map_or(0, Manifest::memory_bytes)
    }

    /// What goes to the disk of the piece that was being cut. If nothing does, the next piece covers its range too.
    pub(super) fn filter(&mut self, piece: Piece) -> Option<Piece> {
        let draft = self.draft.as_mut().expect("a piece was being cut");
        let Some(manifest) = &mut draft.manifest else { return Some(piece) };
        let cut_bytes = piece.rows.len();
        let piece = Piece { from: draft.written_to, ..manifest.filter(piece) };
        if let Some((table, _)) = piece.table.as_ref().filter(|_| piece.rows.len() < cut_bytes) {
            draft.sealing.iter_mut().for_each(|sealing| sealing.note_missing_rows(*table));
        }
        if piece.rows.is_empty() && piece.table.as_ref().is_some_and(|(id, _)| *id == piece.to.table) {
            (draft.cutting, draft.next) = (None, piece.to);
            return None;
        }
        draft.written_to = piece.to;
        Some(piece)
    }

    /// `synced` is how far the log is synced, or `None` while the term, the vote or the members are not, or the last checkpoint
    /// must stay.
    pub(super) fn poll(
        &mut self,
        has_credit: bool,
        synced: Option<u64>,
        room: impl FnOnce() -> Option<Loan>,
        ticket: impl FnOnce() -> Ticket,
    ) -> Option<CheckpointStep> {
        let draft = self.draft.as_mut().filter(|draft| draft.cutting.is_none())?;
        draft.room.take_if(|_| draft.writing.is_empty());
        if draft.next != Cursor::END {
            let may_cut = draft.writing.len() < MAX_PIECES_IN_FLIGHT && (!draft.paced || has_credit);
            if may_cut && draft.room.is_none() {
                draft.room = Some(room()?);
            }
            return may_cut
                .then(|| CheckpointStep::Cut { ticket: *draft.cutting.insert(ticket()), from: draft.next });
        }
        (draft.writing.is_empty() && synced >= Some(draft.newest_stamp)).then(|| {
            let ticket = ticket();
            draft.writing.push(ticket);
            draft.finishing = true;
            CheckpointStep::Finish { ticket }
        })
    }

    /// Takes note of what each table takes now. Returns whether a start from the draft could take well over what
    /// the rows ever did, since it holds each table as of another moment.
    pub(super) fn is_bloated(
        &mut self,
        tables: impl Iterator<Item = (TableId, u64)>,
        slack_bytes: u64,
    ) -> bool {
        let Some(draft) = self.draft.as_mut().filter(|draft| draft.listing.is_none()) else { return false };
        let mut now_bytes = 0;
        for (table, bytes) in tables {
            draft.table_peaks.entry(table).and_modify(|peak| *peak = bytes.max(*peak)).or_insert(bytes);
            now_bytes += bytes;
        }
        draft.peak_bytes = draft.peak_bytes.max(now_bytes);
        draft.table_peaks.values().sum::<u64>() > draft.peak_bytes + draft.peak_bytes / 8 + slack_bytes
    }

    pub(crate) fn is_cutting(&self, ticket: Ticket) -> bool {
        self.draft.as_ref().is_some_and(|draft| draft.cutting == Some(ticket))
    }

    /// The piece that was being cut goes to the disk. Returns what it takes of the node's credit.
    pub(super) fn add(&mut self, write: Ticket, piece: &Piece) -> i64 {
        let draft = self.draft.as_mut().expect("a piece was being cut");
        (draft.cutting, draft.next, draft.newest_stamp) = (None, piece.to, piece.stamp);
        draft.cut_bytes += piece.rows.len() as u64;
        draft.writing.push(write);
        let is_left_out = |table| draft.manifest.as_ref().is_some_and(|it| !it.has_table(table));
        draft.sealing.iter_mut().for_each(|sealing| sealing.end_cut(piece, draft.cut_bytes, is_left_out));
        if draft.paced { piece.rows.len() as i64 } else { 0 }
    }

    fn sealing(&mut self) -> Option<&mut Sealing> {
        self.draft.as_mut()?.sealing.as_mut()
    }

    /// Call it for each entry.
    pub(crate) fn follow(&mut self, applied: &Applied) {
        self.sealing().into_iter().for_each(|sealing| sealing.follow(applied));
    }

    /// Call it for each [`Event::NewLayouts`](crate::machine::Event::NewLayouts).
    pub(crate) fn follow_layouts(&mut self, tables: &[TableId]) {
        self.draft.iter_mut().for_each(|draft| draft.altered.extend(tables));
    }

    /// Whether the one that is being written has the table's definition, but not yet all its rows.
    pub(crate) fn awaits_rows_of(&self, table: TableId) -> bool {
        self.draft.as_ref().is_some_and(|draft| draft.next.table <= table && table.0 <= draft.tables_version)
    }

    /// The table whose next piece would not go with its last.
    pub(crate) fn torn_table(&self) -> Option<TableId> {
        let draft = self.draft.as_ref().filter(|draft| draft.cutting.is_none())?;
        draft.next.parted_table().filter(|table| draft.altered.contains(table))
    }

    /// Whether one is being written, or was given up.
    pub(crate) fn is_owed(&self) -> bool {
        self.owed_since.is_some()
    }

    pub(super) fn begin_cut(&mut self, view: &View) {
        if let Some(draft) = &mut self.draft {
            draft.altered.clear();
            draft.head.end = Some(view.machine.applied_position(view.log()));
        }
        self.sealing().into_iter().for_each(|sealing| sealing.begin_cut(view));
    }

    /// What goes to the disk after the last piece, if any is later than the head.
    pub(super) fn seal(&mut self, ticket: impl FnOnce() -> Ticket) -> Option<(Ticket, Piece)> {
        let draft = self.draft.as_mut().filter(|draft| draft.next == Cursor::END)?;
        let sealing = draft.sealing.take().filter(|_| draft.newest_stamp > draft.head.position.index)?;
        let write = ticket();
        draft.writing.push(write);
        Some((write, sealing.finish()))
    }

    pub(super) fn is_writing(&self, write: Ticket) -> bool {
        self.draft.as_ref().is_some_and(|draft| draft.writing.contains(&write))
    }

    /// Returns whether that has finished the checkpoint.
    pub(super) fn handle_written(&mut self, write: Ticket) -> bool {
        self.draft.iter_mut().for_each(|draft| draft.writing.retain(|writing| *writing != write));
        let Some(Draft { head, replay_bytes, cut_bytes, .. }) = self.draft.take_if(|draft| draft.finishing)
        else {
            return false;
        };
        self.count += 1;
        self.replay_bytes = replay_bytes;
        (self.owed_since, self.retry_at) = (None, None);
        (self.covered, self.covered_bytes) = (head.position.index, Some(cut_bytes));
        self.finished = Some(head);
        true
    }

    pub(super) fn fail(&mut self, retry_at: Time) {
        (self.draft, self.owed_since, self.retry_at) = (None, None, Some(retry_at));
    }

    /// Of one that the node has yet to collect.
    pub(crate) fn finished_at(&self) -> Option<Position> {
        self.finished.as_ref().map(|head| head.position).filter(|it| it.index == self.covered)
    }

    pub(crate) fn take_finished(&mut self) -> Option<CheckpointHead> {
        self.finished.take()
    }

    /// Returns whether one was being written that still lacked pieces.
    pub(super) fn abandon_if_uncut(&mut self) -> bool {
        self.draft.take_if(|draft| draft.next != Cursor::END).is_some()
    }

    /// No checkpoint so far counts any more. Returns whether one was being written.
    pub(super) fn disown(&mut self) -> bool {
        (self.covered, self.owed_since) = (0, None);
        self.draft.take().is_some()
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::ReplicaId;

    use super::*;

    #[test]
    fn a_checkpoint_counts_only_once_the_log_is_synced_up_to_its_newest_stamp() {
        let position = Position { term: 1, index: 5, ..Position::default() };
        let head = CheckpointHead {
            replica: ReplicaId(1),
            position,
            state: Default::default(),
            cluster: None,
            is_committed: true,
            is_sealed: true,
            committed_updates: 0,
            end: None,
        };
        let mut checkpoints = Checkpoints::new(0, Time::default());
        let reserve = crate::reserve::Reserve::new(1);
        let room = || reserve.cover(1, 0);
        checkpoints.begin(Time::default(), head, 0, true);
        assert_eq!(checkpoints.poll(false, Some(5), room, || Ticket(1)), None, "it runs ahead of its pace");
        assert!(
            checkpoints.poll(true, Some(5), room, || Ticket(1)).is_some()
                && checkpoints.is_cutting(Ticket(1))
        );

        let piece = Piece::empty(Cursor::START, Cursor::END, 8);
        checkpoints.add(Ticket(2), &piece);
        assert!(room().is_none(), "a piece that waits for the disk takes no room");
        assert!(!checkpoints.handle_written(Ticket(2)));
        assert_eq!(
            checkpoints.poll(true, Some(7), room, || Ticket(3)),
            None,
            "its rows are ahead of the log"
        );
        assert_eq!(checkpoints.poll(true, None, room, || Ticket(3)), None);
        assert_eq!(
            checkpoints.poll(true, Some(8), room, || Ticket(3)),
            Some(CheckpointStep::Finish { ticket: Ticket(3) })
        );
        assert!(checkpoints.covered() == 0 && room().is_some());
        assert!(checkpoints.handle_written(Ticket(3)) && checkpoints.covered() == 5);
    }
}
