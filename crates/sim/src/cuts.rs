//! The spools of a node, the oracle for cuts, and somebody who takes and reads cuts at random.
//!
//! A replica's tables are copied whole when it freezes them. Every page that it later serves must be that range of the copy.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use embedps_protocol::{CutStep, Op, ShardId};
use embedps_replica::disk::Ticket;
use embedps_replica::{RowJob, RowWorker};
use embedps_table::batch::Page;
use embedps_table::{Cursor, Loss, MemoryDisk, PageDraft, Spools};

use crate::World;
use crate::dice::ms;
use crate::disk::DiskHealth;
use crate::world::Event;

const KEYS: u64 = 6;

/// By their cursors and IDs.
type FrozenRows = BTreeMap<(Cursor, u64), Vec<[u8; 4]>>;

pub(crate) struct Cuts {
    disk: Arc<MemoryDisk>,
    copies: BTreeMap<(ShardId, u64), Arc<FrozenRows>>,
    scans: BTreeMap<Ticket, (Arc<FrozenRows>, Cursor)>,
}

fn rows_of<'a>(page: &Page<'a>) -> impl Iterator<Item = (u64, &'a [[u8; 4]])> + use<'a> {
    page.rows
        .ids
        .iter()
        .map(|id| u64::from_le_bytes(*id))
        .zip(page.rows.values.chunks(page.rows.dim as usize))
}

impl Cuts {
    pub(crate) fn new(spools: &Spools) -> Self {
        let disk = Arc::new(MemoryDisk::default());
        spools.attach(disk.clone());
        Self { disk, copies: BTreeMap::new(), scans: BTreeMap::new() }
    }

    /// Before it is run.
    pub(crate) fn see_job(&mut self, shard: ShardId, job: &RowJob, worker: &RowWorker) {
        match job {
            RowJob::Freeze { index, tables, .. } => {
                let (rows, mut copy) = (worker.rows(), FrozenRows::new());
                for &table in tables {
                    let bytes = rows.scan(Cursor { table, hash: 0 }, usize::MAX);
                    let place = |id| (Cursor { table, hash: rows.cursor_hash(id) }, id);
                    copy.extend(
                        Page::parse(&bytes).iter().flat_map(rows_of).map(|(id, row)| (place(id), row.into())),
                    );
                }
                self.copies.insert((shard, *index), copy.into());
            }
            RowJob::Thaw { index, to: Cursor::END } => drop(self.copies.remove(&(shard, *index))),
            RowJob::Scan { ticket, from, frozen_at: Some(index), .. } => {
                self.scans
                    .extend(self.copies.get(&(shard, *index)).map(|copy| (*ticket, (copy.clone(), *from))));
            }
            _ => {}
        }
    }

    pub(crate) fn finish_page(&mut self, ticket: Ticket, drafts: Vec<PageDraft>) -> Result<Bytes, Loss> {
        let (copy, from) = self.scans.remove(&ticket).expect("a replica serves a cut that it has not taken");
        let bytes = PageDraft::finish_all(drafts)?;
        for (nth, page) in Page::all(&bytes).expect("a page of a cut is malformed").into_iter().enumerate() {
            let from = if nth == 0 { from } else { Cursor { table: page.rows.table, hash: 0 } };
            assert!(page.next_hash.is_none_or(|hash| hash > from.hash), "a scan of a cut stands still");
            let to = Cursor { hash: page.next_hash.map_or(u32::MAX, |hash| hash - 1), ..from };
            let expected = copy.range((from, 0)..=(to, u64::MAX)).map(|((_, id), row)| (*id, &row[..]));
            assert!(rows_of(&page).eq(expected), "a cut has changed: from {from:?}");
        }
        Ok(bytes)
    }
}

impl World {
    /// What the spools of a running node take on its disk.
    pub fn spooled_bytes(&self, node: usize) -> u64 {
        self.machines[node].process.as_ref().map_or(0, |process| process.cuts.disk.used_bytes())
    }

    pub(crate) fn write_spools(&mut self, node: usize) {
        let (health, Some(process)) = (self.machines[node].disk.health, &self.machines[node].process) else {
            return;
        };
        process.cuts.disk.resize(matches!(health, DiskHealth::Cramped | DiskHealth::Full).then_some(0));
        process.cuts.disk.set_keeping_up(health != DiskHealth::Hung);
        while health != DiskHealth::Hung && process.node.spools().work() {
            *self.coverage.entry("spool written or removed").or_default() += 1;
        }
    }

    /// Goes on until the run ends, and waits for no answer.
    pub(crate) fn use_cuts(&mut self) {
        let due = self.now + self.dice.span(ms(10)..=ms(100));
        self.agenda.add(due, Event::Cut);
        let Some(map) = self.map().filter(|map| !map.tables.tables.is_empty()) else { return };
        let tables = Vec::from_iter(map.tables.tables.iter().map(|table| table.id));
        let hash = self.dice.bits() as u32;
        let from = Cursor { table: self.dice.pick(&tables), hash: self.dice.pick(&[0, hash, hash]) };
        let node = self.dice.between(0..=self.machines.len() as u64 - 1) as usize;
        let held =
            Vec::from_iter(self.machines[node].process.iter().flat_map(|it| it.cuts.copies.keys().copied()));
        if !held.is_empty() && self.dice.chance(0.8) {
            let (shard, index) = self.dice.pick(&held);
            let then = Vec::from_iter(tables.into_iter().filter(|table| *table > from.table));
            return self.tell_as(
                node,
                false,
                Op::Scan { shard, claims: [].into(), from, then, cut: Some(index) },
            );
        }
        let shard = ShardId(self.dice.between(0..=map.shards.len() as u64 - 1) as u32);
        let key = self.dice.between(1..=KEYS);
        let step = match self.dice.between(0..=3) {
            0 => CutStep::Advance { key, to: self.dice.pick(&[from, Cursor::END]) },
            _ => CutStep::Take { key, tables },
        };
        self.tell_as(self.leader(shard).unwrap_or(node), false, Op::Cut { shard, step });
    }
}
