//! Which of a snapshot's tables gives each present table its rows in `embedps recover --from`.
//!
//! Only an ID proves that two tables are the same, since names are swapped and used again. The operator spells out any other
//! pair. Whatever else is known of a table can lead to a refusal, but never to a pair.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use embedps_protocol::ClusterMap;
use embedps_table::{Table, TableId, TableSet, name_hash};

use crate::cut::Ticket;
use crate::finished::Finished;
use crate::subject::Described;

pub(crate) struct Pairing<'a, 'm> {
    snapshot: &'a Finished,
    map: &'m ClusterMap,
    by_id: BTreeMap<TableId, &'a Described>,
    vouched: BTreeMap<TableId, &'a Described>,
}

impl<'a, 'm> Pairing<'a, 'm> {
    /// Each of `same_tables` is `TABLE=NAME_IN_SNAPSHOT`, or `TABLE` if the two names are the same.
    pub(crate) fn new(
        snapshot: &'a Finished,
        map: &'m ClusterMap,
        tables: &TableSet,
        same_tables: &[String],
    ) -> Result<Self> {
        let ids = Ticket::tables_in(&snapshot.parts[0].source).filter(|_| snapshot.is_of(map.cluster));
        let by_id = ids
            .zip(snapshot.tables())
            .filter(|(id, it)| tables.has_in_place(*id) && snapshot.is_whole(it))
            .collect();
        let mut pairing = Self { snapshot, map, by_id, vouched: BTreeMap::new() };
        for text in same_tables {
            pairing.vouch(tables, text).with_context(|| format!("--same-table {text}"))?;
        }
        Ok(pairing)
    }

    /// The snapshot's table whose rows this one gets.
    pub(crate) fn source_of(&self, table: &Table) -> Option<&'a Described> {
        self.by_id.get(&table.id).or(self.vouched.get(&table.id)).copied()
    }

    pub(crate) fn is_vouched(&self, table: &Table) -> bool {
        self.vouched.contains_key(&table.id)
    }

    /// A table of the snapshot that the operator may take for this one, though nothing proves it.
    pub(crate) fn lookalike_of(&self, table: &Table) -> Option<&'a Described> {
        let is_another = |held: &Described| self.by_id.values().any(|it| it.table == held.table);
        let is_loaded = self.map.loads.contains_key(&table.id);
        let namesake = || self.named(&table.name).filter(|held| is_loaded || !is_another(held));
        self.with_origin_of(table).and_then(|name| self.named(name)).or_else(namesake)
    }

    fn vouch(&mut self, tables: &TableSet, text: &str) -> Result<()> {
        let (table, held) = match tables.named(text) {
            Some(table) => {
                (table, self.by_id.get(&table.id).map_or_else(|| self.namesake(table), |it| Ok(*it))?)
            }
            None => {
                // A name may contain the sign too.
                let mut splits = text.match_indices('=').map(|(at, _)| (&text[..at], &text[at + 1..]));
                let pair = splits.find_map(|(now, then)| tables.named(now).zip(self.named(then)));
                pair.context("give a table of the cluster, then `=` and a table of the snapshot")?
            }
        };
        let known = self.source_of(table).unwrap_or(held);
        ensure!(known.table == held.table, "table {:?} is the snapshot's {:?}", table.name, known.table);
        self.vouched.insert(table.id, held);
        Ok(())
    }

    /// Fails if the table is known to have had the name of another of the snapshot's tables.
    fn namesake(&self, table @ Table { name, .. }: &Table) -> Result<&'a Described> {
        let restored_as = self.map.loads.get(&table.id).and_then(|load| load.restored_as);
        let restored = self.snapshot.whole_tables().find(|it| Some(name_hash(&it.table)) == restored_as);
        let mut former = self.with_origin_of(table).into_iter().chain(restored.map(|it| &it.table));
        let advice =
            format!("Say which table it has gone on from, with --same-table {name}=NAME_IN_SNAPSHOT");
        let held =
            self.named(name).with_context(|| format!("the snapshot has no table {name:?}. {advice}"))?;
        match former.find(|it| *it != name) {
            Some(former) => bail!(
                "table {name:?} was once named {former:?}, and the snapshot has both names, so its rows may be those of \
                 either. {advice}"
            ),
            None => Ok(held),
        }
    }

    fn named(&self, name: &str) -> Option<&'a Described> {
        self.snapshot.whole_tables().find(|it| it.table == name)
    }

    /// The name in the snapshot of the table that restores have replaced with this one.
    fn with_origin_of(&self, table: &Table) -> Option<&'a String> {
        let mut origins = self.snapshot.origins(self.map.cluster).into_iter();
        origins.find(|(_, origin)| *origin == table.origin).map(|(name, _)| name)
    }
}
