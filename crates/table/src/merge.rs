//! One table as two lines of maps have it, after the catalog was rolled back.
//!
//! Both lines use the same versions, so those do not say which change came last. All that is known is that a setting which has
//! never been changed is older than one that has. But either line may have taken rows under its lifetime, so none may go that either would keep.

use crate::{Aspects, Table, TableSpec};

impl Table {
    /// Whether anybody has set its rate.
    pub fn has_set_rate(&self) -> bool {
        self.rate.is_chosen || self.has_old_rate()
    }

    /// Whether every other version of it is later.
    pub fn is_as_created(&self) -> bool {
        self.version == self.id.0
    }

    /// With what only `other` has changed. What both have changed stays as it is here, except for the lifetime.
    pub fn merged_with(&self, other: &Self) -> Self {
        if self.is_as_created() {
            return other.clone();
        }
        let (ours, theirs) = (self.spec.altered, other.spec.altered);
        let taken = Aspects {
            optimizer: theirs.optimizer && !ours.optimizer,
            lifetime: theirs.lifetime && !ours.lifetime,
            wire: theirs.wire && !ours.wire,
        };
        let mut spec = TableSpec { altered: ours.union(theirs), ..self.spec.with(taken, &other.spec) };
        if theirs.lifetime {
            spec = spec.sparing_rows_of(&other.spec);
        }
        let rate = if self.has_set_rate() { self.rate } else { other.rate };
        let merged = Self { spec, rate, version: self.version.max(other.version), ..self.clone() };
        // One version must not stand for two definitions.
        let is_new = merged != *self && merged != *other;
        Self { version: merged.version.saturating_add(is_new.into()), ..merged }
    }

    /// As [`Self::merged_with`], where neither follows the other. Then even a lifetime that was never changed keeps its rows.
    pub fn merged_with_rival(&self, rival: &Self) -> Self {
        let merged = if rival.is_as_created() { self.clone() } else { self.merged_with(rival) };
        let spec = merged.spec.sparing_rows_of(&self.spec).sparing_rows_of(&rival.spec);
        Self { spec, version: merged.version.saturating_add((spec != merged.spec).into()), ..merged }
    }
}

impl TableSpec {
    /// With the strictest lifetime that keeps every row that either definition keeps.
    fn sparing_rows_of(&self, other: &Self) -> Self {
        use std::cmp::{max_by_key, min_by_key};
        Self {
            expire_after_s: self.expire_after_s.zip(other.expire_after_s).map(|(a, b)| a.max(b)),
            capacity: self.capacity.zip(other.capacity).map(|(a, b)| max_by_key(b, a, |it| it.max_rows)),
            admission: self.admission.zip(other.admission).map(|(a, b)| min_by_key(a, b, |it| it.pushes)),
            ..*self
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Alteration, Capacity, Eviction, Init, Optimizer, Rate, TableId};

    const FIRST: TableSpec = TableSpec::new(4, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);

    fn altered(version: u64, expire_after_s: Option<u32>, max_rows: Option<u64>) -> Table {
        let capacity = max_rows.map(|max_rows| Capacity { max_rows, evict: Eviction::Lru });
        let model = TableSpec { expire_after_s, capacity, ..FIRST };
        let spec = Alteration { aspects: Aspects { lifetime: true, ..Aspects::NONE }, model }.apply(&FIRST);
        Table { version, ..Table::new(TableId(1), "t".into(), spec.unwrap()) }
    }

    #[test]
    fn each_line_keeps_what_only_it_has_changed_whatever_the_versions() {
        for (first, second) in [(2, 3), (3, 3), (3, 2)] {
            let bounded = altered(first, None, Some(9));
            let slowed = Table { rate: Rate::chosen(0.5), ..altered(second, None, None) };
            for merged in [bounded.merged_with(&slowed), slowed.merged_with(&bounded)] {
                assert_eq!((merged.spec, merged.rate, merged.version), (bounded.spec, slowed.rate, 4));
                assert_eq!(merged.merged_with(&bounded).merged_with(&slowed), merged);
            }
        }
    }

    #[test]
    fn a_bound_deletes_no_rows_of_a_rival_that_never_had_it() {
        let bounded = altered(3, Some(5), Some(9));
        for free in [1, 2, 3, 4].map(|version| altered(version, None, None)) {
            for merged in [bounded.merged_with_rival(&free), free.merged_with_rival(&bounded)] {
                assert_eq!((merged.spec.expire_after_s, merged.spec.capacity), (None, None));
                assert!(merged.version > bounded.version.max(free.version));
                assert_eq!(merged.merged_with_rival(&bounded).merged_with_rival(&free), merged);
            }
        }
    }

    #[test]
    fn a_new_table_that_was_set_aside_does_not_get_its_name_back_from_a_rival() {
        let new = altered(1, None, None);
        assert_eq!(new.set_aside().merged_with_rival(&new), new.set_aside());
    }

    #[test]
    fn of_two_altered_lifetimes_neither_deletes_the_rows_of_the_other() {
        let (one, other) = (altered(2, Some(5), Some(900)), altered(3, None, Some(9)));
        for merged in [one.merged_with(&other), other.merged_with(&one)] {
            assert_eq!(merged.spec, altered(4, None, Some(900)).spec);
        }
    }
}
