//! A lifetime that deletes nothing, because `embedps recover` may have undone the `alter` that had replaced it.
//!
//! The rows keep their ages and heats, so the right ones go once the operator has confirmed it. The suspension is a part of the
//! definition. So snapshots, restores, clones and exports inherit it, and only an alteration that names a setting ends that one's.

use serde::{Deserialize, Serialize};

use crate::{Alteration, Aspects, Capacity, SettingSet, TableSpec};

/// The settings of a lifetime that are not applied. Since level 4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Suspension {
    pub expiry: bool,
    pub capacity: bool,
}

impl Suspension {
    /// Of a lifetime that is applied.
    pub const NONE: Self = Self { expiry: false, capacity: false };

    /// Whether it suspends nothing.
    pub fn is_none(&self) -> bool {
        *self == Self::NONE
    }
}

impl TableSpec {
    /// The same, but it deletes no row.
    pub fn suspend(self) -> Self {
        let (expiry, capacity) = (self.expire_after_s.is_some(), self.capacity.is_some());
        Self { suspended: Suspension { expiry, capacity }, ..self }
    }

    /// The same, with all of its lifetime applied. What was suspended counts as altered, since the operator has now chosen it.
    pub fn confirm(self) -> Self {
        let model = Self { suspended: Suspension::NONE, ..self };
        Alteration { aspects: Aspects::LIFETIME, model }.apply(&self).unwrap_or(model)
    }

    /// For a snapshot's definition: what it has suspended is as in the table that it replaces, if somebody has chosen it there.
    pub fn settled_by(&self, replaced: &Self) -> Self {
        let open = SettingSet::between(self, &self.confirm());
        self.with_settings(open.intersection(replaced.altered_settings()), replaced)
    }

    /// The expiry, unless it is suspended.
    #[inline]
    pub fn applied_expiry_s(&self) -> Option<u32> {
        self.expire_after_s.filter(|_| !self.suspended.expiry)
    }

    /// The capacity, unless it is suspended.
    #[inline]
    pub fn applied_capacity(&self) -> Option<Capacity> {
        self.capacity.filter(|_| !self.suspended.capacity)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Admission, Eviction, Init, NamedSettings, Optimizer, Table, TableId};

    fn bounded(max_rows: u64) -> TableSpec {
        let plain = TableSpec::new(4, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        TableSpec {
            expire_after_s: Some(9),
            capacity: Some(Capacity { max_rows, evict: Eviction::Lru }),
            ..plain
        }
    }

    fn altered(spec: TableSpec, name: &str, model: TableSpec) -> TableSpec {
        let named = NamedSettings { settings: SettingSet::named(&[name]), model };
        named.alteration(&Table::new(TableId(1), "t".into(), spec)).apply(&spec).unwrap()
    }

    #[test]
    fn an_alteration_confirms_only_what_it_names() {
        let (spec, admission) = (bounded(5).suspend(), Some(Admission { pushes: 2, candidates: 1 << 14 }));
        assert_eq!(
            altered(spec, "admit_after", TableSpec { admission, ..bounded(5) }).suspended,
            spec.suspended
        );
        let spec = altered(spec, "max_rows", bounded(5));
        assert_eq!((spec.max_rows(), spec.applied_expiry_s()), (5, None));
    }

    #[test]
    fn a_worker_opens_it_with_its_old_definition() {
        let spec = bounded(5).suspend();
        assert_eq!(bounded(5).aligned_with(&spec), spec);
        assert!(spec.is_like(&bounded(5)) && bounded(5).is_like(&spec));
    }

    #[test]
    fn a_restore_keeps_the_doubt_unless_the_operator_has_ruled_since() {
        let saved = bounded(5).suspend();
        assert_eq!(saved.settled_by(&bounded(5)), saved);
        assert_eq!(saved.settled_by(&saved.confirm()), bounded(5));
        let settled = saved.settled_by(&altered(saved, "max_rows", bounded(7)));
        assert_eq!((settled.max_rows(), settled.applied_expiry_s()), (7, None));
        assert_eq!(bounded(5).settled_by(&altered(saved, "max_rows", bounded(7))), bounded(5));
    }
}
