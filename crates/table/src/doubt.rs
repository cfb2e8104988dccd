//! What a shard notes on its own copy of a table, after `embedps recover` has kept another line of maps than the shard had followed.
//!
//! A table in doubt applies no expiry and no `max_rows`, so it loses no row while it waits for the operator.
//!
//! The note is stored as the table's only former name, which no shard reads. No real name has a control character. So it needs no
//! new level, and that matters: a cluster whose catalog has halted cannot finalize an upgrade. Release 0.4.0 would ignore the
//! note, so a shard that has one keeps that release out.

use std::mem::discriminant;

use crate::{Alteration, Aspects, Suspension, Table, TableId, TableSet, TableSpec};

/// Why a shard's table is not as the map has it. The map's own tables are never in doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// The map lacks the table, and is not known to have dropped it. No client can reach it.
    Parked,
    /// Likewise, and the shard has not seen the end of its restore or clone.
    ParkedWhileLoading,
    /// Likewise, and the map has given its ID to another table, which this shard must refuse too.
    Rival,
    /// The table serves. But the map's lifetime would delete rows that the shard's line has kept.
    Unconfirmed,
}

const NOTES: [(Doubt, &str); 4] = [
    (Doubt::Parked, "\0parked"),
    (Doubt::ParkedWhileLoading, "\0parked while loading"),
    (Doubt::Rival, "\0rival"),
    (Doubt::Unconfirmed, "\0unconfirmed"),
];

impl Table {
    /// What the shard has noted.
    #[inline]
    pub fn doubt(&self) -> Option<Doubt> {
        let [note] = &self.former_names[..] else { return None };
        NOTES.iter().find(|(_, text)| text == note).map(|(doubt, _)| *doubt)
    }

    /// Whether it only keeps its rows. Its name is then the one that it last had, and leads to nothing.
    #[inline]
    pub fn is_parked(&self) -> bool {
        self.doubt().is_some_and(|doubt| doubt != Doubt::Unconfirmed)
    }

    /// The same table, with that note and with no lifetime that deletes rows.
    pub fn in_doubt(&self, doubt: Doubt) -> Self {
        let model =
            TableSpec { expire_after_s: None, capacity: None, suspended: Suspension::NONE, ..self.spec };
        let spec = Alteration { aspects: Aspects::LIFETIME, model }.apply(&self.spec).unwrap_or(model);
        let notes = NOTES.iter().filter(|(it, _)| *it == doubt).map(|(_, text)| (*text).into());
        Self { spec, staged: None, former_names: notes.collect(), ..self.clone() }
    }

    /// Whether the map's table with this ID is known to be another, since no changes can have made both of one.
    pub fn is_rival_of(&self, other: &Self) -> bool {
        let lasting = |Self { spec, .. }: &Self| {
            (spec.dim, spec.init, spec.seed, spec.storage, spec.state, discriminant(&spec.optimizer))
        };
        // Release 0.4.0 may have appended the ID to a name without a new version.
        let first_name = |it: &Self| {
            let name = it.name.trim_end_matches(&format!(".{}", it.id.0));
            (it.version == it.id.0).then(|| name.to_owned())
        };
        self.doubt() == Some(Doubt::Rival)
            || lasting(self) != lasting(other)
            || (self.name != other.name
                && first_name(self).zip(first_name(other)).is_some_and(|(a, b)| a != b))
    }
}

impl TableSpec {
    /// Whether its lifetime can delete a row that the other's keeps.
    pub fn is_stricter_than(&self, other: &Self) -> bool {
        let expiry_s = |it: &Self| it.applied_expiry_s().map_or(u64::MAX, u64::from);
        expiry_s(self) < expiry_s(other) || self.max_rows() < other.max_rows()
    }
}

impl TableSet {
    /// Whether any of them has such a note.
    pub fn has_doubts(&self) -> bool {
        self.tables.iter().any(|table| table.doubt().is_some())
    }

    /// Whether it has a table with this ID, and that is parked.
    pub fn is_parked(&self, id: TableId) -> bool {
        self.get(id).is_some_and(Table::is_parked)
    }

    /// The table with this ID, unless it is parked.
    pub fn served(&self, id: TableId) -> Option<&Table> {
        self.get(id).filter(|table| !table.is_parked())
    }
}
