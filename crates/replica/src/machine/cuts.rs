//! The cuts that a replica holds for snapshots: its tables and writers as they were at one entry of the log.
//!
//! They are no part of the replicated state. A replica that applies the entry while it serves holds the same rows as
//! every other that does, so a reader can go on at any of them. Each may give a cut up by itself, at any time, and then
//! says so: that costs a snapshot at worst.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::{CutFate, CutOrigin, Position, Team, Time, WriterPage, WriterState};
use embedps_table::{Charge, Cursor, Spool, TableId, mix};

/// Each adds to the work of a push to its tables.
const MAX_CUTS: usize = 64;
/// A page ends with the writer that takes it beyond this.
const PAGE_BYTES: usize = 64 << 10;

/// Oldest first. The methods that end cuts return their indexes, so that their rows can be thawed.
#[derive(Default)]
pub(crate) struct Cuts(Vec<Cut>);

struct Cut {
    team: Team,
    key: u64,
    position: Position,
    tables_hash: u64,
    /// The rows before this have been let go.
    from: Cursor,
    /// Since its last renewal.
    silence: Duration,
    counted_to: Time,
    writers: Vec<WriterState>,
    origin: CutOrigin,
    spool: Arc<Spool>,
    /// For its writers and its list of tables, until it is known to be lost.
    charge: Option<Charge>,
}

impl Cuts {
    /// Of the entry at which the cut with this key was taken.
    pub(crate) fn position_of(&self, key: u64) -> Option<Position> {
        self.0.iter().find(|cut| cut.key == key).map(|cut| cut.position)
    }

    pub(crate) fn take(
        &mut self,
        now: Time,
        (team, key): (Team, u64),
        (position, origin): (Position, CutOrigin),
        tables: &[TableId],
        writers: Vec<WriterState>,
        spool: Arc<Spool>,
    ) -> Option<u64> {
        let tables_hash = tables.iter().fold(0, |hash, table| mix(hash ^ table.0));
        let ousted = (self.0.len() >= MAX_CUTS).then(|| self.least_missed(team)).flatten();
        let ended = ousted.map(|at| self.0.remove(at).position.index);
        let bytes = writers.iter().map(bytes_of).sum::<usize>() + size_of_val(tables);
        let is_further = team != Team::UNCONFINED && self.0.iter().any(|cut| cut.team == team);
        let charge = Some(if is_further { spool.charge_within_half(bytes) } else { spool.charge(bytes) });
        self.0.push(Cut {
            team,
            key,
            position,
            tables_hash,
            from: Cursor::START,
            silence: Duration::ZERO,
            counted_to: now,
            writers,
            origin,
            spool,
            charge,
        });
        ended
    }

    /// The place of the cut that gives way to a new one: of the team that will have most, of the tables that it has cut most often, the oldest.
    fn least_missed(&self, taker: Team) -> Option<usize> {
        let crowding = |cut: &Cut| {
            let own = || self.0.iter().filter(|other| other.team == cut.team);
            let alike = own().filter(|other| other.tables_hash == cut.tables_hash);
            (own().count() + usize::from(cut.team == taker), alike.count())
        };
        (0..self.0.len()).min_by_key(|at| Reverse(crowding(&self.0[*at])))
    }

    /// The index of the cut, if there is one with this key.
    pub(crate) fn advance(&mut self, now: Time, key: u64, to: Cursor) -> Option<u64> {
        let cut = self.0.iter_mut().find(|cut| cut.key == key)?;
        (cut.from, cut.silence, cut.counted_to) = (cut.from.max(to), Duration::ZERO, now);
        let index = cut.position.index;
        self.0.retain(|cut| cut.from < Cursor::END);
        Some(index)
    }

    /// Renewals come through the log. So the time since the last call counts only if the replica `is_led`.
    pub(crate) fn end_silent(&mut self, now: Time, lease: Duration, is_led: bool) -> Vec<u64> {
        for cut in &mut self.0 {
            let passed = now - std::mem::replace(&mut cut.counted_to, now);
            cut.silence += if is_led { passed } else { Duration::ZERO };
        }
        self.0.extract_if(.., |cut| cut.silence > lease).map(|cut| cut.position.index).collect()
    }

    /// Those that have been lost since the last call. They are remembered, so that their readers learn why.
    pub(crate) fn end_lost(&mut self) -> Vec<(u64, CutFate)> {
        let end = |cut: &mut Cut| {
            let (loss, _) = (cut.spool.loss()?, cut.charge.take()?);
            cut.writers = Vec::new();
            Some((cut.position.index, loss.into()))
        };
        self.0.iter_mut().filter_map(end).collect()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn readable(&self, key: u64, index: u64) -> Result<&Cut, CutFate> {
        let cut = self.0.iter().find(|cut| (cut.key, cut.position.index) == (key, index));
        let cut = cut.ok_or(CutFate::Unknown)?;
        self.check(index, cut.from).map(|()| cut)
    }

    pub(crate) fn origin(&self, key: u64, index: u64) -> Result<&CutOrigin, CutFate> {
        self.readable(key, index).map(|cut| &cut.origin)
    }

    pub(crate) fn writers(&self, key: u64, index: u64, skip: usize) -> Result<WriterPage, CutFate> {
        let cut = self.readable(key, index)?;
        let (mut rest, mut writers, mut bytes) = (cut.writers.iter().skip(skip), Vec::new(), 0);
        while bytes < PAGE_BYTES
            && let Some(writer) = rest.next()
        {
            bytes += bytes_of(writer);
            writers.push(writer.clone());
        }
        Ok(WriterPage { index, writers, more: rest.next().is_some(), births: Vec::new(), id: 0 })
    }

    /// Whether the cut at this index can be read from there on.
    pub(crate) fn check(&self, index: u64, from: Cursor) -> Result<(), CutFate> {
        match self.0.iter().find(|cut| cut.position.index == index && cut.from <= from) {
            Some(cut) => cut.spool.loss().map_or(Ok(()), |loss| Err(loss.into())),
            None => Err(CutFate::Unknown),
        }
    }
}

fn bytes_of(writer: &WriterState) -> usize {
    size_of::<WriterState>() + writer.name.len() + size_of_val(&*writer.positions)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_team_and_the_job_with_most_cuts_lose_any() {
        let (mut cuts, [ads, feed]) = (Cuts::default(), ["ads.", "feed."].map(Team::of));
        let mut take = |team, index, table| {
            let position = Position { index, ..Position::default() };
            cuts.take(
                Time::default(),
                (team, index),
                (position, CutOrigin::default()),
                &[TableId(table)],
                Vec::new(),
                embedps_table::Spools::default().open(),
            )
        };
        assert_eq!(Vec::from_iter((1..20).filter_map(|index| take(feed, index, 1))), []);
        assert_eq!(Vec::from_iter((20..67).filter_map(|index| take(ads, index, index.min(60)))), [60, 61]);
        assert!((67..999).all(|index| take(ads, index, index) >= Some(20)), "another team's cut has ended");
    }
}
