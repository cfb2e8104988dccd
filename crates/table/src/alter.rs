//! What can change in a table's definition while it is trained: the optimizer's constants, the lifetime and the wire.
//!
//! None of those bears on how a row is laid out, or on what a request that is under way means. A definition remembers which
//! settings have ever been altered, and is compared in all others. So workers that restart with an earlier one go on, and a job
//! that asks for something new is refused. Before level 3 it remembered only the aspect. Such an alteration excuses no worker's
//! definition, since nothing tells an earlier value from a new wish. It does excuse a snapshot's, which asks for nothing.

use std::mem::discriminant;

use serde::{Deserialize, Serialize};

use crate::{InvalidSpec, SettingSet, Table, TableSpec};

/// A choice among the parts of a definition that can be altered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Aspects {
    pub optimizer: bool,
    pub lifetime: bool,
    pub wire: bool,
}

impl Aspects {
    /// Of a table that is as it was created.
    pub const NONE: Self = Self { optimizer: false, lifetime: false, wire: false };
    pub(crate) const LIFETIME: Self = Self { lifetime: true, ..Self::NONE };

    pub(crate) fn is_none(&self) -> bool {
        *self == Self::NONE
    }

    /// Those that are in either.
    pub fn union(self, other: Self) -> Self {
        Self {
            optimizer: self.optimizer || other.optimizer,
            lifetime: self.lifetime || other.lifetime,
            wire: self.wire || other.wire,
        }
    }
}

/// Gives a table some aspects of another definition.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Alteration {
    pub aspects: Aspects,
    pub model: TableSpec,
}

impl Alteration {
    /// What it makes of a definition.
    pub fn apply(&self, spec: &TableSpec) -> Result<TableSpec, InvalidSpec> {
        let new = spec.with(self.aspects, &self.model);
        if discriminant(&new.optimizer) != discriminant(&spec.optimizer) {
            return Err(InvalidSpec(
                "the optimizer must keep its kind; a clone of the table can have another",
            ));
        }
        new.validate()?;
        Ok(new.marked(spec.marks().union(SettingSet::between(spec, &new))))
    }
}

/// The settings that a caller has named, with the values that they have in `model`.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct NamedSettings {
    pub settings: SettingSet,
    pub model: TableSpec,
}

impl NamedSettings {
    /// What gives them to this version of a table, and leaves its learning rate and all else as they are.
    pub fn alteration(&self, table: &Table) -> Alteration {
        let model = table.present_spec().with_settings(self.settings, &self.model);
        Alteration { aspects: self.settings.aspects(), model }
    }
}

impl PartialEq for NamedSettings {
    fn eq(&self, other: &Self) -> bool {
        self.settings == other.settings && self.model.with_settings(self.settings, &other.model) == self.model
    }
}

impl TableSpec {
    /// Those that are known to have been altered.
    pub fn altered_settings(&self) -> SettingSet {
        self.marks().without(SettingSet::UNRECORDED)
    }

    /// Those settings, and what [stands for](SettingSet::UNRECORDED) the unrecorded ones.
    fn marks(&self) -> SettingSet {
        let listed = SettingSet::of(self.altered).without(self.unaltered);
        let coarse = listed.intersection(SettingSet::UNRECORDED).without(self.unaltered.widened());
        listed.without(coarse.widened()).union(coarse)
    }

    /// Those that may have been altered.
    fn suspects(&self) -> SettingSet {
        self.marks().union(self.marks().intersection(SettingSet::UNRECORDED).widened())
    }

    /// The same, but with just these marks. An aspect of which nothing is recorded stays as level 2 has it.
    fn marked(self, marks: SettingSet) -> Self {
        let unaltered = marks.without(SettingSet::UNRECORDED).widened().without(marks);
        Self { altered: marks.aspects(), unaltered, ..self }
    }

    /// The same, but what is altered in `other` counts as altered here too.
    pub fn with_marks_of(self, other: &Self) -> Self {
        self.marked(self.marks().union(other.marks()))
    }

    /// Leaves only what level 2 remembers of alterations.
    pub fn coarsen_marks(&mut self) {
        self.unaltered = SettingSet::NONE;
    }

    /// Whether the two differ only where one of them may have been altered.
    pub fn is_like(&self, other: &Self) -> bool {
        self.excusing(self.suspects().union(other.suspects()), other) == *other
    }

    /// The same, but with the [form of state](Self::state) that `old` has, if only that keeps them from being alike.
    ///
    /// So a snapshot fits a table that has been converted since, or whose form its writer was too old to know.
    pub fn fitted_to(&self, old: &Self) -> Self {
        Some(Self { state: old.state, ..*self }).filter(|fitted| fitted.is_like(old)).unwrap_or(*self)
    }

    /// The same, but like `other` wherever a recorded alteration accounts for a difference.
    pub fn aligned_with(&self, other: &Self) -> Self {
        self.excusing(self.altered_settings().union(other.altered_settings()), other)
    }

    fn excusing(&self, mut excused: SettingSet, other: &Self) -> Self {
        if discriminant(&self.optimizer) != discriminant(&other.optimizer) {
            excused = excused.without(SettingSet::of(Aspects { optimizer: true, ..Aspects::NONE }));
        }
        let Self { altered, unaltered, suspended, .. } = *other;
        Self { altered, unaltered, suspended, ..self.with_settings(excused, other) }
    }

    /// The same, but with these aspects of `model`.
    pub fn with(&self, aspects: Aspects, model: &Self) -> Self {
        let optimizer = if aspects.optimizer { model.optimizer } else { self.optimizer };
        Self { optimizer, ..self.with_settings(SettingSet::of(aspects), model) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Admission, Capacity, Eviction, Init, Optimizer, Wire};

    const FIRST: TableSpec = TableSpec::new(4, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
    const ALL: Aspects = Aspects { optimizer: true, lifetime: true, wire: true };
    const ADAGRAD: TableSpec =
        TableSpec { optimizer: Optimizer::RowwiseAdagrad { lr: 1.0, eps: 1.0 }, ..FIRST };

    fn altered(model: TableSpec) -> Result<TableSpec, InvalidSpec> {
        Alteration { aspects: ALL, model }.apply(&FIRST)
    }

    #[test]
    fn only_what_was_altered_is_no_longer_compared() {
        let spec = altered(TableSpec { expire_after_s: Some(9), dim: 8, ..FIRST }).unwrap();
        assert_eq!((spec.dim, spec.expire_after_s), (4, Some(9)));
        assert!(spec.is_like(&FIRST) && FIRST.is_like(&spec));
        for other in
            [FIRST.with_lr(0.5), TableSpec { wire: Wire::Int8, ..FIRST }, TableSpec { dim: 8, ..FIRST }]
        {
            assert!(!spec.is_like(&other), "{other:?} passes");
        }
    }

    #[test]
    fn the_other_settings_of_an_altered_aspect_are_still_compared() {
        let capacity = |max_rows, evict| TableSpec { capacity: Some(Capacity { max_rows, evict }), ..FIRST };
        let spec = altered(TableSpec { max_gradient: Some(5.0), ..capacity(9, Eviction::Lru) }).unwrap();
        assert!(spec.altered_settings().names().eq(["max_gradient", "max_rows"]));
        assert!(spec.is_like(&FIRST) && spec.is_like(&capacity(7, Eviction::Lru)));
        let (mut coarse, expiring) = (spec, TableSpec { expire_after_s: Some(9), ..FIRST });
        coarse.coarsen_marks();
        for other in [FIRST.with_lr(0.5), expiring, capacity(9, Eviction::Lfu)] {
            assert!(!spec.is_like(&other) && !other.is_like(&spec), "{other:?} passes");
            assert!(coarse.is_like(&other) && other.aligned_with(&coarse) != coarse, "{other:?} is ignored");
        }
    }

    #[test]
    fn an_unrecorded_alteration_excuses_a_snapshot_and_a_later_one_also_a_worker() {
        let mut coarse = altered(TableSpec { max_gradient: Some(5.0), ..FIRST }).unwrap();
        coarse.coarsen_marks();
        assert_eq!(FIRST.with_marks_of(&coarse).unaltered, SettingSet::NONE, "level 2 gets new bytes");
        let later = Alteration { aspects: ALL, model: coarse.with_lr(0.5) }.apply(&coarse).unwrap();
        assert!(later.altered_settings().names().eq(["lr"]) && FIRST.is_like(&later));
        assert_eq!(coarse.aligned_with(&later), later);
        assert_ne!(FIRST.aligned_with(&later), later);
    }

    #[test]
    fn every_earlier_definition_stays_alike() {
        let admission = |candidates| Some(Admission { pushes: 2, candidates });
        let capacity = |evict| Some(Capacity { max_rows: 5, evict });
        let specs = [
            FIRST,
            TableSpec { admission: admission(1 << 14), capacity: capacity(Eviction::Lfu), ..FIRST },
            TableSpec { admission: admission(1 << 20), capacity: capacity(Eviction::Lru), ..FIRST },
            TableSpec { weight_decay: 0.5, wire: Wire::Int8, ..FIRST.with_lr(0.5) },
        ];
        for history in (0..64).map(|nth| [nth / 16, nth / 4 % 4, nth % 4].map(|at| specs[at])) {
            let alter = |spec, model: &_| Alteration { aspects: ALL, model: *model }.apply(&spec).unwrap();
            let last = history[1..].iter().fold(history[0], alter);
            assert!(history.iter().all(|it| it.is_like(&last) && last.is_like(it)), "{history:?}");
        }
    }

    #[test]
    fn the_optimizer_keeps_its_kind_and_the_result_is_valid() {
        assert!(altered(ADAGRAD).is_err() && altered(FIRST.with_lr(-1.0)).is_err());
        assert!(!altered(FIRST.with_lr(0.5)).unwrap().is_like(&ADAGRAD));
    }
}
