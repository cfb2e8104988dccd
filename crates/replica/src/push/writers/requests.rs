//! Carries out the [requests about writers](WriterOp). One that takes or forgets a name has no effect if that has changed hands since.

use std::collections::BTreeSet;

use embedps_protocol::{Batch, Level, Refusal, WriterOp, WriterPage, WriterState, fingerprint};
use embedps_table::TableId;

use super::{POSITION_BYTES, Writer, Writers};

/// More than a cluster has tables, with those of a restore.
const MAX_UNLISTED_POSITIONS: usize = 16 << 10;
/// A list ends with the writer that takes it beyond this.
const PAGE_BYTES: usize = 64 << 10;

impl Writers {
    /// About what the answer to this request will take.
    pub(crate) fn answer_bytes(&self, op: &WriterOp) -> usize {
        match op {
            WriterOp::Look { name }
            | WriterOp::Take { name, .. }
            | WriterOp::TakeId { name, .. }
            | WriterOp::Forget { name, .. }
            | WriterOp::ForgetId { name, .. }
            | WriterOp::Reserve { name, .. } => {
                let own = self.by_name.get(name).map_or(0, |writer| writer.positions.len());
                (own + self.unlisted_tables().count()) * size_of::<(TableId, u64)>()
            }
            WriterOp::List { .. } => PAGE_BYTES,
            WriterOp::Raise { .. } | WriterOp::ForgetUnlisted { .. } => 0,
        }
    }

    /// Carries out the entry at `index`.
    pub(crate) fn apply(&mut self, index: u64, op: &WriterOp, max_bytes: u32) -> Result<WriterPage, Refusal> {
        self.max_bytes = max_bytes as usize;
        let mut page = WriterPage { index, writers: Vec::new(), more: false, births: Vec::new(), id: 0 };
        let name = match op {
            WriterOp::Look { name } => name,
            WriterOp::Reserve { name, holder, tables } => {
                if self.held_by(name, *holder).is_some() {
                    let mut new = BTreeSet::from_iter(self.without_room(name, tables.iter().copied()));
                    // The writer is stopped in those, and must hear that reason.
                    self.unlisted_tables().for_each(|table| _ = new.remove(&table));
                    self.check_room_for(name, new.iter().copied())?;
                    self.bytes += new.len() * POSITION_BYTES;
                    self.reserved.add(name, new);
                }
                name
            }
            WriterOp::Take { name, holder, seen } | WriterOp::TakeId { name, holder, seen, .. } => {
                if self.changed_hands(name) <= *seen {
                    let writer = self.enrol(name, false)?;
                    (writer.holder, writer.taken) = (Some(*holder), index);
                    if let (WriterOp::TakeId { ids: all, .. }, Some(ids)) = (op, &mut self.ids)
                        && ids.agree(name, *all)
                    {
                        self.stop_one(name);
                    }
                }
                name
            }
            WriterOp::Forget { name, seen } | WriterOp::ForgetId { name, seen, .. } => {
                if self.changed_hands(name) <= *seen {
                    self.remove(name, if let WriterOp::ForgetId { next_id, .. } = op { *next_id } else { 0 });
                    self.forgotten = index;
                }
                name
            }
            WriterOp::ForgetUnlisted { tables } => {
                if let Some(Writer { positions, .. }) = self.by_name.get_mut(WriterState::UNLISTED) {
                    let tables = BTreeSet::from_iter(tables);
                    let forgotten = positions.extract_if(.., |(table, _)| tables.contains(&*table)).count();
                    positions.shrink_to_fit();
                    self.bytes = self.bytes.saturating_sub(forgotten * POSITION_BYTES);
                }
                return Ok(page);
            }
            WriterOp::List { after } => {
                let (mut rest, mut bytes) = (self.after(after), 0);
                while bytes < PAGE_BYTES
                    && let Some(writer) = rest.next()
                {
                    bytes += self.by_name[&writer.name].bytes(&writer.name);
                    page.births.push(self.by_name[&writer.name].born);
                    page.writers.push(writer);
                }
                page.more = rest.next().is_some();
                return Ok(page);
            }
            WriterOp::Raise { writers } => {
                for WriterState { name, positions, .. } in writers {
                    let is_exempt = **name == *WriterState::UNLISTED;
                    self.enrol(name, is_exempt)?;
                    for (table, position) in positions {
                        let writer = &self.by_name[name];
                        if !is_exempt || writer.positions.len() >= MAX_UNLISTED_POSITIONS {
                            self.check_room_for(name, [*table].into_iter())?;
                        }
                        self.raise(name, *table, (*position).min(Batch::UNKNOWN_POSITION));
                    }
                }
                return Ok(page);
            }
        };
        page.id = self.id_of(name);
        page.writers.extend(self.by_name.get(name).map(|writer| {
            let mut state = WriterState { holder: writer.holder.map(fingerprint), ..writer.state(name) };
            let unknown = self.unlisted_tables().filter(|table| writer.position(*table).is_none());
            state.positions.extend(unknown.map(|table| (table, Batch::UNKNOWN_POSITION)));
            state.positions.sort_unstable();
            state
        }));
        Ok(page)
    }

    /// As [`Self::apply`]. From level 2 on, it notes when a name may have begun to stand for other batches.
    pub(crate) fn apply_at(
        &mut self,
        level: Level,
        index: u64,
        op: &WriterOp,
        max_bytes: u32,
    ) -> Result<WriterPage, Refusal> {
        let new = match op {
            WriterOp::Take { name, .. } | WriterOp::TakeId { name, .. }
                if self.forgotten > 0 && !self.by_name.contains_key(name) =>
            {
                Some(name)
            }
            // The shard's log may come to level 2 later than its leader's node.
            WriterOp::Reserve { name, .. } if level == Level::FIRST => {
                return self.apply(index, &WriterOp::Look { name: name.clone() }, max_bytes);
            }
            _ => None,
        };
        let page = self.apply(index, op, max_bytes);
        if let Some(writer) = new.filter(|_| level > Level::FIRST).and_then(|name| self.by_name.get_mut(name))
        {
            writer.born = index;
        }
        page
    }
}
