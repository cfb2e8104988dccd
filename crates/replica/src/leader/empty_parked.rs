//! Bounds the parked tables that have no rows. No quota counts those, so a team could grow the state with them for ever.
//!
//! A parked table takes no push. So it is known to be empty once the rows have been measured after it was seen parked.

use std::collections::BTreeSet;

use embedps_protocol::MAX_TABLES;
use embedps_table::{TableId, TableSet, Usage};

#[derive(Default)]
pub(super) struct EmptyParked {
    /// The tables that were parked as of this index, if they were too many.
    seen: Option<(u64, BTreeSet<TableId>)>,
}

impl EmptyParked {
    /// Those that may be dropped. The shard's `tables` are as of `applied`, and their `usage` as of `measured`.
    pub(super) fn take_surplus(
        &mut self,
        (applied, tables): (u64, &TableSet),
        (measured, usage): (u64, &[(TableId, Usage)]),
    ) -> BTreeSet<TableId> {
        let parked = BTreeSet::from_iter(tables.tables.iter().filter(|it| it.is_parked()).map(|it| it.id));
        let settled = self.seen.take_if(|(index, _)| *index <= measured).map(|(_, ids)| &ids & &parked);
        if parked.len() < MAX_TABLES {
            return BTreeSet::new();
        }
        self.seen.get_or_insert((applied, parked));
        let empty = usage.iter().filter(|(_, it)| it.rows == 0).map(|(id, _)| *id);
        empty.filter(|id| settled.as_ref().is_some_and(|it| it.contains(id))).collect()
    }
}

#[cfg(test)]
mod tests {
    use embedps_table::{Doubt, Init, Optimizer, Table, TableSpec};

    use super::*;

    #[test]
    fn only_a_table_that_was_measured_empty_after_it_was_parked_gives_way() {
        let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        let ids = || (1..=MAX_TABLES as u64).map(TableId);
        let parked = ids().map(|id| Table::new(id, format!("t{}", id.0), spec).in_doubt(Doubt::Parked));
        let mut tables = TableSet { version: 1 << 20, tables: parked.collect() };
        let usage =
            Vec::from_iter(ids().map(|id| (id, Usage { rows: (id.0 != 7).into(), ..Usage::default() })));
        let mut bound = EmptyParked::default();
        let mut surplus = |tables: &TableSet, measured| {
            Vec::from_iter(bound.take_surplus((10, tables), (measured, &usage)))
        };
        assert_eq!(
            [10, 9, 10].map(|measured| surplus(&tables, measured)),
            [vec![], vec![], vec![TableId(7)]]
        );
        tables.tables.pop();
        assert_eq!(surplus(&tables, 10), []);
    }
}
