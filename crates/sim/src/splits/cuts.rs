//! The oracle for snapshots across a split.
//!
//! A cut is read long after it was taken. The checker judges it as a pull from that time, of all oracle rows that the shard
//! owned then. So it must neither lack the rows that have been ceded since, nor show a later push.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{Answer, CutStep, Op, ShardId, SignedClaim};
use embedps_table::batch::Page;
use embedps_table::{Cursor, TableId};

use crate::World;
use crate::ledger::{MAX_WORKERS, ORACLE_DIM};
use crate::worker::{ORACLE, TABLES};

pub(crate) struct OpenCut {
    shard: ShardId,
    table: TableId,
    key: u64,
    claim: SignedClaim,
    taken: (Duration, Duration),
    ids: Vec<u64>,
}

impl World {
    /// Of a parent, if there is one. `None` if its leader does not answer.
    pub(crate) fn take_cut(&mut self) -> Option<OpenCut> {
        let (map, began, key) = (self.map()?, self.now, self.dice.bits());
        let any = self.dice.pick(&Vec::from_iter(map.shard_ids()));
        let shard = map.ranges.pending().next().map_or(any, |(_, parent, _)| parent);
        let table = map.tables.named(TABLES[ORACLE].0)?.id;
        let lanes = self.lanes_in(map.ranges.of(shard)?);
        let ids = lanes.into_iter().flat_map(|lane| self.ledger.rows(lane)).copied().collect();
        let take = Op::Cut { shard, step: CutStep::Take { key, tables: vec![table] } };
        let Answer::Saved { claim, .. } = self.ask(self.leader(shard)?, take)?.ok()? else { return None };
        Some(OpenCut { shard, table, key, claim, taken: (began, self.now), ids })
    }

    /// Reads it from any voter, and ends it. `None` if that voter does not serve it.
    pub(crate) fn read_cut(
        &mut self,
        OpenCut { shard, table, key, claim, taken, ids }: OpenCut,
    ) -> Option<()> {
        let node = self.dice.pick(&Some(self.voters(shard)).filter(|it| !it.is_empty())?);
        let (mut rows, mut next_hash) = (BTreeMap::new(), Some(0));
        while let Some(hash) = next_hash {
            let (from, cut) = (Cursor { table, hash }, Some(claim.claim.position.index));
            let scan = Op::Scan { shard, claims: [claim].into(), from, then: Vec::new(), cut };
            let Answer::Rows(bytes) = self.ask(node, scan)?.ok()? else { return None };
            let page = Page::parse(&bytes).expect("a page is sound");
            let values = page
                .rows
                .values
                .chunks(ORACLE_DIM)
                .map(|row| Vec::from_iter(row.iter().copied().map(f32::from_le_bytes)));
            rows.extend(page.rows.ids.iter().copied().map(u64::from_le_bytes).zip(values));
            next_hash = page.next_hash;
        }
        let row = |id: &u64| (*id, rows.get(id).map_or(&[0.0; ORACLE_DIM][..], Vec::as_slice));
        self.ledger.pulled(taken, MAX_WORKERS as u32, ids.iter().map(row));
        let ranges = self.ranges();
        let has_split = ids.iter().any(|id| ranges.shard_at(self.ledger.hash(*id)) != shard);
        self.count(if has_split { "split: a cut is read afterwards" } else { "split: a cut is read" });
        self.tell(self.leader(shard)?, Op::Cut { shard, step: CutStep::Advance { key, to: Cursor::END } });
        Some(())
    }
}
